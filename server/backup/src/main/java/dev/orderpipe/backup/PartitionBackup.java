package dev.orderpipe.backup;

import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.audit.WorkDirectory;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.migration.sequencer.LegacySnapshot;
import dev.orderpipe.protocol.Checksums;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.supervisor.storage.PreUpgradeFiles;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * One partition's part of a backup directory, locked while it is open. See
 * docs/operating/backup.md.
 */
final class PartitionBackup implements Closeable {
  private static final String POINT_NAME = "restore-point";
  private static final String RETAINED_NAME = "first-retained-sequence";
  private static final int MAX_POINT_BYTES = 2 << 20;

  private final Map<Role, FileDisk> disks = new EnumMap<>(Role.class);
  private final Path directory;
  private final String pointName;

  /** Uses the restore point that belongs to the backup's {@code cluster.toml}. */
  PartitionBackup(Path backupDirectory, int partition) throws IOException {
    this(backupDirectory, partition, readMapVersion(backupDirectory));
  }

  /**
   * Each version of the partition map has its own restore points, so that replacing {@code
   * cluster.toml} switches all partitions at once.
   */
  PartitionBackup(Path backupDirectory, int partition, int mapVersion) {
    directory = getPartitionDirectory(backupDirectory, partition);
    pointName = POINT_NAME + (mapVersion == 0 ? "" : "-" + mapVersion);
  }

  /** Returns 0 for an empty directory. */
  static int readMapVersion(Path backupDirectory) throws IOException {
    ClusterDirectory backup = new ClusterDirectory(backupDirectory);
    return Files.exists(backup.getConfigFile())
        ? backup.readConfig().getPartitionMap().getVersion()
        : 0;
  }

  static Path getPartitionDirectory(Path backupDirectory, int partition) {
    return backupDirectory.resolve("partition-" + partition);
  }

  Path getDirectory(Role role) {
    return directory.resolve(role.toString());
  }

  Disk getDisk(Role role) throws IOException {
    FileDisk disk = disks.get(role);
    if (disk == null) {
      disk = new FileDisk(getDirectory(role));
      disks.put(role, disk);
    }
    return disk;
  }

  SnapshotStore openSnapshots(Role role) throws IOException {
    return new SnapshotStore(getDisk(role));
  }

  /** Returns a disk whose deletions leave the backup unchanged. Takes no lock. */
  Disk linkFiles(Role role, WorkDirectory work) throws IOException {
    return work.createDisk(FileTrees.listFiles(getDirectory(role), "*.{manifest,data,record}"));
  }

  /**
   * Fails if the saved state is not part of the history of {@code source}. Returns its sequence
   * number, or 0 if there is none that a restore could read.
   */
  long checkHistory(AuditSource source) throws IOException {
    RestorePoint point;
    try {
      point = readRestorePoint();
    } catch (IOException _) {
      return 0;
    }
    if (source.contradictsEntry(point.getSequence(), point.getCheckpoint().logDigest())) {
      throw CommandException.forBadInput(
          directory
              + " ends at sequence number "
              + point.getSequence()
              + " of a history that the cluster has abandoned in a data loss. Keep it as the record"
              + " of the lost requests, and use another backup directory");
    }
    return point.getSequence();
  }

  /** Takes no lock. */
  RestorePoint readRestorePoint() throws IOException {
    return new RestorePoint(LegacySnapshot.convertRestorePoint(readSequencerSnapshot()));
  }

  /** Returns the restore point in the format of the release that wrote it. Takes no lock. */
  byte[] readSequencerSnapshot() throws IOException {
    try {
      return readChecksummedFile(pointName);
    } catch (NoSuchFileException e) {
      throw new IOException(directory + " holds no completed backup", e);
    }
  }

  /**
   * Returns {@link Long#MAX_VALUE} if the file is damaged, or missing as in older backups. Takes no
   * lock.
   */
  long readFirstRetainedSequence() {
    try {
      return ByteBuffer.wrap(readChecksummedFile(RETAINED_NAME)).getLong();
    } catch (IOException _) {
      return Long.MAX_VALUE;
    }
  }

  /** Stores the oldest sequence number that the sequencers may not have archived yet. */
  void writeFirstRetainedSequence(long sequence) throws IOException {
    writeChecksummedFile(RETAINED_NAME, ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
  }

  private byte[] readChecksummedFile(String name) throws IOException {
    byte[] bytes;
    try (InputStream file = Files.newInputStream(getDirectory(Role.SEQUENCER).resolve(name))) {
      bytes = file.readNBytes(MAX_POINT_BYTES);
    }
    int length = bytes.length - Integer.BYTES;
    if (length <= 0
        || ByteBuffer.wrap(bytes).getInt(length) != Checksums.computeCrc32c(bytes, length)) {
      throw new IOException("the " + name + " file of " + directory + " is corrupt");
    }
    return Arrays.copyOf(bytes, length);
  }

  private void writeChecksummedFile(String name, byte[] content) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(content.length + Integer.BYTES);
    bytes.put(content).putInt(Checksums.computeCrc32c(content, content.length));
    getDisk(Role.SEQUENCER).replaceFile(name, name + ".tmp", bytes.array());
  }

  /** Switches atomically to {@code point}, whose snapshots are durable. */
  void commitRestorePoint(RestorePoint point) throws IOException {
    writeChecksummedFile(pointName, point.getEncodedState());
  }

  /** Deletes the other restore points, and the snapshots before this one. */
  void deleteOlderState() throws IOException {
    Disk disk = getDisk(Role.SEQUENCER);
    for (String name : disk.listFiles()) {
      if (name.startsWith(POINT_NAME) && !name.equals(pointName)) {
        disk.delete(name);
      }
    }
    long index = readRestorePoint().getCheckpoint().index();
    for (Role role : Role.STAGES) {
      SnapshotCopies.deleteSnapshotsBefore(openSnapshots(role), index);
    }
  }

  /** Copies a stage's snapshot into the data directory of a stopped replica. */
  static void installSnapshot(Disk source, RestorePoint point, Role role, Path dataDirectory)
      throws IOException {
    try (FileDisk disk = new FileDisk(dataDirectory)) {
      PreUpgradeFiles.preserveFiles(dataDirectory);
      SnapshotCopies.copySnapshot(
          new SnapshotStore(source),
          OfflineStage.getCheckpointId(point.getCheckpoint(), role),
          new SnapshotStore(disk));
    }
  }

  @Override
  public void close() throws IOException {
    for (FileDisk disk : disks.values()) {
      disk.close();
    }
  }
}

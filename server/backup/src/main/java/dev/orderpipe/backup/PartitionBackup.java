package dev.orderpipe.backup;

import dev.orderpipe.audit.OfflineStage;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.protocol.Checksums;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.supervisor.PreUpgradeFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/** One partition's part of a backup directory, locked while it is open. See docs/backup.md. */
final class PartitionBackup implements Closeable {
  private static final String POINT_NAME = "restore-point";
  private static final int MAX_POINT_BYTES = 2 << 20;

  private final Map<Role, FileDisk> disks = new EnumMap<>(Role.class);
  private final Path directory;

  PartitionBackup(Path backupDirectory, int partition) {
    directory = backupDirectory.resolve("partition-" + partition);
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

  RecordStore openRecord() throws IOException {
    return RecordStore.open(getDisk(Role.SEQUENCER), Long.MAX_VALUE);
  }

  RestorePoint readRestorePoint() throws IOException {
    byte[] bytes =
        getDisk(Role.SEQUENCER)
            .readFileIfExists(POINT_NAME, MAX_POINT_BYTES)
            .orElseThrow(() -> new IOException(directory + " holds no completed backup"));
    int length = bytes.length - Integer.BYTES;
    if (length <= 0
        || ByteBuffer.wrap(bytes).getInt(length) != Checksums.computeCrc32c(bytes, length)) {
      throw new IOException("the " + POINT_NAME + " file of " + directory + " is corrupt");
    }
    return new RestorePoint(Arrays.copyOf(bytes, length));
  }

  /** Switches atomically to {@code point}, whose snapshots are durable, and deletes older ones. */
  void commitRestorePoint(RestorePoint point) throws IOException {
    byte[] state = point.getEncodedState();
    ByteBuffer bytes = ByteBuffer.allocate(state.length + Integer.BYTES);
    bytes.put(state).putInt(Checksums.computeCrc32c(state, state.length));
    getDisk(Role.SEQUENCER).replaceFile(POINT_NAME, POINT_NAME + ".tmp", bytes.array());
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

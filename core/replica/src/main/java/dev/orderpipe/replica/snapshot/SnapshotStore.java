package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.UnreadableFileException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots in one replica's data directory: manifests over a {@link FileStore}. All methods
 * block. Any thread may read; writing and deleting are confined to one worker.
 */
public final class SnapshotStore {
  /** Bounds the memory for a corrupt manifest. It lists about 600,000 files. */
  private static final int MAX_MANIFEST_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);
  private static final String MANIFEST_PREFIX = "checkpoint-";
  private static final Pattern MANIFEST_NAME =
      Pattern.compile(MANIFEST_PREFIX + "[0-9]{1,18}-[0-9a-f]{16}\\.manifest");
  private static final String TEMPORARY_NAME = "checkpoint.tmp";

  /**
   * The checkpoints that are known to be in the current log. An earlier process may have left
   * manifests of entries that the cluster has lost since.
   */
  private final List<Long> writtenIndexes = new ArrayList<>();

  private final Disk disk;
  private final FileStore fileStore;

  /**
   * Opens the store on {@code disk}.
   *
   * @throws IOException also if a manifest has an unknown format version; nothing is changed then
   */
  public SnapshotStore(Disk disk) throws IOException {
    this.disk = disk;
    readIntactManifests();
    fileStore = new FileStore(disk);
    // A killed process can leave a manifest that is readable but not durable.
    disk.syncDirectory();
  }

  /** Fails if no file can be written although more than {@code minFreeBytes} are free. */
  public void checkWritable(long minFreeBytes) throws IOException {
    if (disk.getFreeBytes() > minFreeBytes) {
      try (DiskFile file = disk.open(TEMPORARY_NAME, Disk.Mode.WRITE)) {
        file.write(0, new byte[1], 0, 1);
      }
      disk.delete(TEMPORARY_NAME);
    }
  }

  public Disk getDisk() {
    return disk;
  }

  public FileStore getFileStore() {
    return fileStore;
  }

  /** Returns the checkpoints that have an intact manifest. */
  public List<CheckpointId> listCheckpoints() throws IOException {
    return readIntactManifests().values().stream().map(Manifest::getCheckpoint).toList();
  }

  public Manifest readManifest(CheckpointId checkpoint) throws IOException {
    try {
      return readManifest(getManifestName(checkpoint));
    } catch (NoSuchFileException _) {
      throw new FileNotFoundException("no snapshot of " + checkpoint);
    }
  }

  private Manifest readManifest(String name) throws IOException {
    byte[] bytes;
    try {
      bytes = readManifestBytes(name);
    } catch (IOException e) {
      bytes = UnreadableFileException.retryRead(disk, name, e, () -> readManifestBytes(name));
    }
    Manifest manifest = Manifest.decode(name, bytes);
    if (!name.equals(getManifestName(manifest.getCheckpoint()))) {
      throw new CorruptFileException(name, "it describes " + manifest.position());
    }
    return manifest;
  }

  private byte[] readManifestBytes(String name) throws IOException {
    try (DiskFile file = disk.open(name, Disk.Mode.READ)) {
      return file.readPrefix(MAX_MANIFEST_BYTES);
    }
  }

  /** Writes {@code manifest}, and then unpins its files even if that failed. */
  CheckpointId commitSnapshot(Manifest manifest) throws IOException {
    try {
      writeManifest(manifest);
      return manifest.getCheckpoint();
    } finally {
      unpinFiles(manifest);
    }
  }

  void pinFiles(Manifest manifest) {
    manifest.files().forEach(fileStore::pin);
  }

  void unpinFiles(Manifest manifest) {
    manifest.files().forEach(fileStore::unpin);
  }

  /** Makes the snapshot exist, atomically and durably. Its files must be pinned. */
  public void writeManifest(Manifest manifest) throws IOException {
    byte[] bytes = manifest.encode();
    if (bytes.length > MAX_MANIFEST_BYTES) {
      throw new IOException(
          "a manifest of "
              + manifest.files().size()
              + " files exceeds "
              + MAX_MANIFEST_BYTES
              + " bytes");
    }
    for (StoredFile file : manifest.files()) {
      fileStore.persistFile(file);
    }
    disk.replaceFile(getManifestName(manifest.getCheckpoint()), TEMPORARY_NAME, bytes);
    writtenIndexes.removeIf(index -> index >= manifest.position().index());
    writtenIndexes.add(manifest.position().index());
  }

  /**
   * Deletes obsolete and corrupt manifests, and then every unpinned file that no manifest lists.
   * While a retained manifest is unreadable, any file may be among those that it lists.
   */
  void deleteObsolete(Retention requested) throws IOException {
    List<String> names = listManifestNames();
    Retention retention = requested.limitToFreeSpace(disk.getFreeBytes());
    List<Manifest> retained = new ArrayList<>();
    boolean areAllReadable = true;
    for (String name : names) {
      if (retention.isObsolete(parseIndex(name), writtenIndexes)) {
        disk.delete(name);
        continue;
      }
      try {
        retained.add(readManifest(name));
      } catch (UnreadableFileException _) {
        areAllReadable = false;
      } catch (CorruptFileException e) {
        LOG.warn("Deleting a snapshot: {}", e.getMessage());
        disk.delete(name);
      }
    }
    writtenIndexes.removeIf(index -> index < retention.stableIndex());
    if (!areAllReadable) {
      return;
    }
    fileStore.deleteUnreferenced(
        retained.stream().flatMap(manifest -> manifest.files().stream()).distinct().toList());
  }

  List<StoredFile> findMissingFiles(Manifest manifest) throws IOException {
    fileStore.discardMissingFiles();
    return manifest.files().stream().filter(file -> !fileStore.contains(file)).toList();
  }

  /** Returns whether the manifest of {@code checkpoint} is intact, and all its files exist. */
  boolean containsSnapshot(CheckpointId checkpoint) throws IOException {
    try {
      return findMissingFiles(readManifest(checkpoint)).isEmpty();
    } catch (FileNotFoundException | CorruptFileException _) {
      return false;
    }
  }

  /** Returns whether a manifest is corrupt, or lists a file that a reader deleted as corrupt. */
  boolean hasDamagedSnapshot() throws IOException {
    Collection<Manifest> intact = readIntactManifests().values();
    for (Manifest manifest : intact) {
      if (!findMissingFiles(manifest).isEmpty()) {
        return true;
      }
    }
    return intact.size() < listManifestNames().size();
  }

  /** A reader stops at the first corrupt file. Finding the others lets one transfer replace all. */
  void deleteCorruptFiles(Manifest manifest) throws IOException {
    for (StoredFile file : manifest.files()) {
      deleteIfCorrupt(file);
    }
  }

  /** Any thread may call this. */
  void deleteIfCorrupt(StoredFile file) throws IOException {
    fileStore.pin(file);
    try {
      if (fileStore.contains(file)) {
        fileStore.verify(file);
      }
    } catch (CorruptFileException | NoSuchFileException e) {
      LOG.warn("Discarded a snapshot file: {}", e.getMessage());
    } finally {
      fileStore.unpin(file);
    }
  }

  private SortedMap<String, Manifest> readIntactManifests() throws IOException {
    SortedMap<String, Manifest> manifests = new TreeMap<>();
    for (String name : listManifestNames()) {
      try {
        manifests.put(name, readManifest(name));
      } catch (CorruptFileException e) {
        LOG.warn("Ignoring a snapshot: {}", e.getMessage());
      }
    }
    return manifests;
  }

  /** Only a new process creates and locks a deleted directory again, so this one must end. */
  private List<String> listManifestNames() throws IOException {
    Matcher matcher = MANIFEST_NAME.matcher("");
    try {
      return disk.listFiles(MANIFEST_PREFIX).stream()
          .filter(name -> matcher.reset(name).matches())
          .toList();
    } catch (NoSuchFileException e) {
      throw new UncheckedIOException("the data directory has been deleted", e);
    }
  }

  private static long parseIndex(String manifestName) {
    return Long.parseLong(
        manifestName, MANIFEST_PREFIX.length(), manifestName.lastIndexOf('-'), 10);
  }

  /** With the digest in the name, a diverged replay cannot replace a correct snapshot. */
  private static String getManifestName(CheckpointId checkpoint) {
    return MANIFEST_PREFIX
        + checkpoint.index()
        + "-"
        + HexFormat.of().toHexDigits(checkpoint.outputDigest())
        + ".manifest";
  }
}

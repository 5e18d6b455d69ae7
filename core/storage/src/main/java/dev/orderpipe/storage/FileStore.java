package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.storage.PartialFile.Purpose;
import java.io.IOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Immutable files, addressed by the hash of their content. Thread-safe. Unless stated otherwise,
 * all methods except {@link #pin} and {@link #unpin} may block, so after start-up only worker jobs
 * call them.
 *
 * <p>The store owns the names on its disk that end in {@code .data} or {@code .partial}, and {@code
 * reserve}. It ignores all others. A reader that finds a file corrupt deletes it. An unreadable
 * file counts as missing.
 */
public final class FileStore {
  private final BufferPool writeBuffers = new BufferPool(PartialFile.CHUNK_BYTES);
  private final BufferPool readBuffers = new BufferPool(StoredFileReader.CHUNK_BYTES);
  private final SpillingDisk disk;
  private final ContentDirectory directory;
  private final DescriptorBudget descriptors;
  private final WritePacer pacer;
  private final BackgroundScheduler scheduler;

  /** Opens the store on {@code disk}, and deletes the files that a crash left incomplete. */
  public FileStore(Disk disk) throws IOException {
    this.disk = new SpillingDisk(disk);
    directory = new ContentDirectory(this.disk);
    descriptors = new DescriptorBudget(disk);
    pacer = new WritePacer(disk);
    scheduler = new BackgroundScheduler(pacer);
  }

  public BackgroundScheduler getScheduler() {
    return scheduler;
  }

  /** Starts a new file with the logical {@code name}, which only a recovery will read. */
  public StoredFileWriter createWriter(String name) throws IOException {
    return new StoredFileWriter(
        directory, pacer, writeBuffers, name, CachePolicy.BYPASS, Purpose.SNAPSHOT, null);
  }

  /** Starts a file that a running store needs. On a full disk it goes into the reserve. */
  public StoredFileWriter createWriter(String name, CachePolicy cachePolicy) throws IOException {
    return new StoredFileWriter(
        directory, pacer, writeBuffers, name, cachePolicy, Purpose.STORE, null);
  }

  /**
   * Extends the reserve to {@code bytes}, unless less than {@code minFreeBytes} would stay free.
   */
  public void extendReserve(long bytes, long minFreeBytes) throws IOException {
    disk.getReserve().extendTo(bytes, minFreeBytes);
  }

  /** Makes the pinned {@code file} durable if it is in the reserve. One thread at a time. */
  public void persistFile(StoredFile file) throws IOException {
    disk.persistFile(ContentDirectory.getDiskName(file));
  }

  /** Switches off the pauses that keep each writer below 64 MB/s. Does not block. */
  public void setWritesUrgent(boolean areWritesUrgent) {
    pacer.setWritesUrgent(areWritesUrgent);
  }

  public long getFreeBytes() throws IOException {
    return disk.getFreeBytes();
  }

  /** Starts a copy of a peer's {@code file}. Finishing it fails unless length and hash match. */
  public StoredFileWriter createReceiver(StoredFile file) throws IOException {
    return new StoredFileWriter(
        directory, pacer, writeBuffers, file.name(), CachePolicy.KEEP, Purpose.RECEIVED, file);
  }

  /** Opens {@code file} for sequential reading, with verification of its hash. */
  public StoredFileReader openReader(StoredFile file) throws IOException {
    // A recovery that reads a received file from the device again would take a third longer.
    boolean isCached = directory.takeReceipt(file);
    return new StoredFileReader(
        new DirectReader(disk, openRandomReader(file), isCached), readBuffers);
  }

  /** Opens {@code file} for reads at any position. Only its header and length are verified. */
  public RandomFileReader openRandomReader(StoredFile file) throws IOException {
    return new RandomFileReader(directory, descriptors, file);
  }

  /** Reads all of {@code file}, and throws {@link CorruptFileException} unless it is intact. */
  public void verify(StoredFile file) throws IOException {
    try (StoredFileReader reader = new StoredFileReader(openDirectReader(file), readBuffers)) {
      reader.verifyToEnd();
    }
  }

  /** Returns a verifier that pins {@code file} until it is closed, or null if the file is gone. */
  public @Nullable FileVerifier openVerifier(StoredFile file) throws IOException {
    FileVerifier verifier = null;
    pin(file);
    try {
      verifier = contains(file) ? new FileVerifier(disk, directory, openDirectReader(file)) : null;
      return verifier;
    } finally {
      if (verifier == null) {
        unpin(file);
      }
    }
  }

  /** Returns whether {@code file} is lost, or only an earlier process checked it. Never blocks. */
  public boolean isUnverified(StoredFile file) {
    return directory.isUnverified(file);
  }

  /** Returns how often a file was found corrupt, unreadable or missing. Never blocks. */
  public long getCorruptFileCount() {
    return directory.getCorruptFileCount();
  }

  /** Returns whether {@code file} exists, without verifying it. Pin it first to keep it so. */
  public boolean contains(StoredFile file) {
    return directory.contains(file);
  }

  /** Lists the directory, so that {@link #contains} omits what another program has deleted. */
  public void discardMissingFiles() throws IOException {
    directory.discardMissingFiles();
  }

  /** Makes the unreadable files exist again, for a caller that cannot obtain another copy. */
  public void retryUnreadableFiles() {
    directory.retryUnreadableFiles();
  }

  public void deleteUnreadableFiles() throws IOException {
    directory.deleteUnreadableFiles();
  }

  /** Protects {@code file}, which need not exist yet, until a matching {@link #unpin}. */
  public void pin(StoredFile file) {
    directory.pin(file);
  }

  public void unpin(StoredFile file) {
    directory.unpin(file);
  }

  /** Deletes every file that is neither pinned nor in {@code referenced}. */
  public void deleteUnreferenced(Collection<StoredFile> referenced) throws IOException {
    directory.deleteUnreferenced(referenced);
  }

  private DirectReader openDirectReader(StoredFile file) throws IOException {
    return new DirectReader(disk, openRandomReader(file), /* isCached= */ false);
  }
}

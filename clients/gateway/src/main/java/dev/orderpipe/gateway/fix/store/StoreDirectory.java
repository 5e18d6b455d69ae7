package dev.orderpipe.gateway.fix.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.gateway.events.EventRing;
import dev.orderpipe.io.system.disk.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The session stores of one gateway ID, one file per client, and its order events. The file {@code
 * state} holds the number of machine crashes so far, and the boot ID under which unsynced pages may
 * exist.
 */
public final class StoreDirectory implements StoreProvider, Closeable {
  public static final int DEFAULT_STORE_MIB = 32;
  public static final int DEFAULT_EVENT_MIB = 256;

  private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String SUFFIX = ".store";
  private static final String EVENT_FILE = "events.ring";
  private static final String SYNCED = "synced";

  /** Stores stop growing here, above the level at which nodes on the same disk refuse orders. */
  private static final long MIN_FREE_BYTES = 2L << 30;

  private final ByteBuffer zeros = ByteBuffer.allocateDirect(SessionStore.CHUNK_BYTES);
  private final AtomicLong allocationFailureCount = new AtomicLong();
  private final Path directory;
  private final int maxStoreBytes;
  private final int eventBytes;
  private final String bootId;
  private final FileStore disk;
  private final FileChannel lockChannel;
  private boolean isLocked;
  private int crashCount;

  /** Creates {@code directory}, but leaves it to a running gateway until a store is opened. */
  public StoreDirectory(Path directory, int maxStoreBytes, int eventBytes) throws IOException {
    this(directory, maxStoreBytes, eventBytes, readBootId());
  }

  public StoreDirectory(Path directory, int maxStoreBytes, int eventBytes, String bootId)
      throws IOException {
    this.eventBytes = eventBytes;
    this.directory = directory;
    this.maxStoreBytes = maxStoreBytes;
    this.bootId = bootId;
    Directories.createDurably(directory);
    disk = Files.getFileStore(directory);
    lockChannel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
  }

  @Override
  public synchronized SessionStore openStore(String clientName) throws IOException {
    lockDirectory();
    Path file = directory.resolve(clientName + SUFFIX);
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      if (channel.size() < SessionStore.CHUNK_BYTES) {
        writeZeros(channel, 0, SessionStore.CHUNK_BYTES);
      }
      // The rest of the file is a hole. A store keeps a larger size that it was created with.
      long size = Math.max(maxStoreBytes, channel.size());
      return new SessionStore(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, size),
          (offset, byteCount) -> tryAllocate(file, offset, byteCount, MIN_FREE_BYTES),
          crashCount,
          clientName.hashCode());
    }
  }

  /** Requires the lock, like a store. */
  public RequestJournal openJournal(String clientName) {
    return new RequestJournalFile(directory.resolve(clientName + ".pending"));
  }

  /** Returns false while an earlier process with this gateway ID still uses the directory. */
  public synchronized boolean tryLockDirectory() throws IOException {
    var lock = isLocked ? null : lockChannel.tryLock();
    if (lock != null) {
      try {
        readState();
        writeState(bootId);
      } catch (IOException e) {
        lock.release();
        throw e;
      }
      isLocked = true;
    }
    return isLocked;
  }

  /** The file keeps the size that it was created with. Another cluster's events are discarded. */
  public synchronized EventRing openEventRing(long clusterId, long epochMicros) throws IOException {
    lockDirectory();
    return openRing(
        directory.resolve(EVENT_FILE),
        eventBytes,
        Long.hashCode(clusterId) + crashCount,
        epochMicros);
  }

  /** Replaces the previous scratch ring by an empty one, {@code divisor} times smaller. */
  public synchronized EventRing openScratchRing(int divisor) throws IOException {
    Path file = directory.resolve("history.ring");
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.truncate(0);
    }
    return openRing(file, (int) (Files.size(directory.resolve(EVENT_FILE)) / divisor), 0, 0);
  }

  private EventRing openRing(Path file, int byteCount, int generation, long epochMicros)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      long size =
          channel.size() > EventRing.MIN_BYTES
              ? channel.size()
              : Math.max(byteCount, EventRing.MIN_BYTES);
      if (channel.size() < EventRing.MIN_BYTES) {
        writeZeros(channel, 0, EventRing.MIN_BYTES);
      }
      return new EventRing(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, size),
          (offset, count) -> tryAllocate(file, offset, count, /* minFreeBytes= */ 0),
          generation,
          epochMicros);
    }
  }

  /** Returns how often a store has wrapped early, because the disk had no room for it. */
  public long getAllocationFailureCount() {
    return allocationFailureCount.get();
  }

  /** Makes the stores durable. None may be used afterwards. */
  @Override
  public synchronized void close() throws IOException {
    try (lockChannel) {
      if (isLocked) {
        isLocked = false;
        try (DirectoryStream<Path> files =
            Files.newDirectoryStream(directory, "{*" + SUFFIX + ",*.pending," + EVENT_FILE + "}")) {
          for (Path file : files) {
            Directories.syncPath(file);
          }
        }
        writeState(SYNCED);
      }
    }
  }

  private void lockDirectory() throws IOException {
    if (!tryLockDirectory()) {
      throw new IOException("an earlier process with this gateway ID still uses " + directory);
    }
  }

  private void readState() throws IOException {
    Path file = directory.resolve("state");
    String[] words =
        (Files.exists(file) ? Files.readString(file) : "0 " + SYNCED).split("\\s+", -1);
    if (words.length < 2 || !words[0].matches("[0-9]{1,9}")) {
      throw new IOException(file + " is malformed; delete " + directory + " to reset all sessions");
    }
    crashCount = Integer.parseInt(words[0]);
    if (!words[1].equals(SYNCED) && !words[1].equals(bootId)) {
      crashCount++;
      LOG.warn("the machine restarted while {} was in use; its reports are discarded", directory);
    }
  }

  private void writeState(String word) throws IOException {
    Path file = Files.writeString(directory.resolve("state.new"), crashCount + " " + word + "\n");
    Directories.syncPath(file);
    Files.move(file, directory.resolve("state"), StandardCopyOption.ATOMIC_MOVE);
    Directories.syncPath(directory);
  }

  /** A write reports a full disk as an error, but a page fault in a hole would as SIGBUS. */
  private boolean tryAllocate(Path file, int offset, int byteCount, long minFreeBytes) {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      if (disk.getUsableSpace() < minFreeBytes) {
        throw new IOException("under " + (minFreeBytes >> 20) + " MiB are free");
      }
      writeZeros(channel, offset, byteCount);
      return true;
    } catch (IOException e) {
      if (Long.bitCount(allocationFailureCount.incrementAndGet()) == 1) {
        LOG.warn("{} cannot grow, so it keeps fewer reports: {}", file, e.toString());
      }
      return false;
    }
  }

  private void writeZeros(FileChannel channel, int offset, int byteCount) throws IOException {
    for (int count = 0; count < byteCount; ) {
      count +=
          channel.write(
              zeros.slice(0, Math.min(byteCount - count, zeros.capacity())), offset + (long) count);
    }
  }

  /** Without a boot ID, every stop that did not sync counts as a crash of the machine. */
  private static String readBootId() throws IOException {
    return Files.isReadable(BOOT_ID_FILE)
        ? Files.readString(BOOT_ID_FILE).strip()
        : UUID.randomUUID().toString();
  }
}

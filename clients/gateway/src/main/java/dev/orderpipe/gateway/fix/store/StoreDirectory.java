package dev.orderpipe.gateway.fix.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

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
 * The session stores of one gateway ID, one file per client. The file {@code state} holds the
 * number of machine crashes so far, and the boot ID under which unsynced pages may exist.
 */
public final class StoreDirectory implements StoreProvider, Closeable {
  public static final int DEFAULT_STORE_MIB = 32;

  private static final Logger LOG = LoggerFactory.getLogger(StoreDirectory.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String SUFFIX = ".store";
  private static final String SYNCED = "synced";

  /** Stores stop growing here, above the level at which nodes on the same disk refuse orders. */
  private static final long MIN_FREE_BYTES = 2L << 30;

  private final ByteBuffer zeros = ByteBuffer.allocateDirect(SessionStore.CHUNK_BYTES);
  private final AtomicLong allocationFailureCount = new AtomicLong();
  private final Path directory;
  private final int maxStoreBytes;
  private final String bootId;
  private final FileStore disk;
  private final FileChannel lockChannel;
  private boolean isLocked;
  private int crashCount;

  /** Creates {@code directory}, but leaves it to a running gateway until a store is opened. */
  public StoreDirectory(Path directory, int maxStoreBytes) throws IOException {
    this(directory, maxStoreBytes, readBootId());
  }

  public StoreDirectory(Path directory, int maxStoreBytes, String bootId) throws IOException {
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
          (offset, byteCount) -> tryAllocate(file, offset, byteCount),
          crashCount,
          clientName.hashCode());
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
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
          for (Path file : files) {
            Directories.syncPath(file);
          }
        }
        writeState(SYNCED);
      }
    }
  }

  private void lockDirectory() throws IOException {
    if (isLocked) {
      return;
    }
    var lock = lockChannel.tryLock();
    if (lock == null) {
      throw new IOException("an earlier process with this gateway ID still uses " + directory);
    }
    try {
      readState();
      writeState(bootId);
    } catch (IOException e) {
      lock.release();
      throw e;
    }
    isLocked = true;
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
  private boolean tryAllocate(Path file, int offset, int byteCount) {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      if (disk.getUsableSpace() < MIN_FREE_BYTES) {
        throw new IOException("under " + (MIN_FREE_BYTES >> 20) + " MiB are free");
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
    ByteBuffer source = zeros.slice(0, byteCount);
    while (source.hasRemaining()) {
      channel.write(source, offset + (long) source.position());
    }
  }

  /** Without a boot ID, every stop that did not sync counts as a crash of the machine. */
  private static String readBootId() throws IOException {
    return Files.isReadable(BOOT_ID_FILE)
        ? Files.readString(BOOT_ID_FILE).strip()
        : UUID.randomUUID().toString();
  }
}

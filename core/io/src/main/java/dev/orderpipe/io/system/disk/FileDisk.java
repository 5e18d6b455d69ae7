package dev.orderpipe.io.system.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.system.linux.Linux;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The regular files of one directory, which is locked against other users until it is closed. */
public final class FileDisk implements Disk, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);

  private static final Pattern OPEN_FILES_LIMIT = Pattern.compile("Max open files +([0-9]+)");

  private final long maxOpenFiles = readMaxOpenFiles();
  private final Path directory;
  private final DirectoryLock lock;
  private final Consumer<Closeable> onOpen;

  /** Kept because each lookup parses the mount table. */
  private final FileStore fileStore;

  private final @Nullable GradualDeleter deleter =
      Linux.isAvailable() ? new GradualDeleter() : null;

  /** Creates {@code directory} if it is missing. Fails if it is in use. */
  public FileDisk(Path directory) throws IOException {
    this(directory, _ -> {});
  }

  /**
   * {@code onOpen} gets each opened file, for an owner that must close what its users leave open.
   */
  public FileDisk(Path directory, Consumer<Closeable> onOpen) throws IOException {
    this.onOpen = onOpen;
    this.directory = directory;
    Directories.createDurably(directory);
    fileStore = Files.getFileStore(directory);
    lock = new DirectoryLock(directory);
    if (Linux.isAvailable()) {
      awaitOrphanedWrites();
    }
  }

  /** A linked file belongs to another directory, whose running owner may keep it locked. */
  private void awaitOrphanedWrites() throws IOException {
    try {
      for (String name : listFiles()) {
        Path file = directory.resolve(name);
        if (!Files.isSymbolicLink(file)) {
          SynchronousFile.awaitOrphanedWrites(file);
        }
      }
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    DiskFile file = openFile(resolveName(name), mode);
    onOpen.accept(file);
    return file;
  }

  private DiskFile openFile(Path path, Mode mode) throws IOException {
    return switch (mode) {
      case READ ->
          Linux.isAvailable()
              ? new CachedReadFile(path, FileChannel.open(path, READ))
              : new ChannelFile(path, FileChannel.open(path, READ));
      case WRITE -> new ChannelFile(path, FileChannel.open(path, CREATE, READ, WRITE));
      case WRITE_SYNCHRONOUS -> openSynchronous(path);
      case DIRECT -> new ChannelFile(path, openDirect(path, CREATE, READ, WRITE));
      case READ_DIRECT -> new ChannelFile(path, openDirect(path, READ));
    };
  }

  @Override
  public List<String> listFiles() throws IOException {
    return listFiles("");
  }

  /** Reads the attributes of the matching files only. */
  @Override
  public List<String> listFiles(String prefix) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> String.valueOf(path.getFileName()))
          .filter(name -> name.startsWith(prefix) && isValidName(name))
          // A file whose attributes are unreadable must not appear deleted.
          .filter(name -> !Files.isDirectory(directory.resolve(name)))
          .sorted()
          .toList();
    }
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    if (deleter == null) {
      Files.move(resolveName(sourceName), resolveName(targetName), StandardCopyOption.ATOMIC_MOVE);
    } else {
      deleter.renameFile(resolveName(sourceName), resolveName(targetName));
    }
  }

  @Override
  public void delete(String name) throws IOException {
    if (deleter == null) {
      Files.deleteIfExists(resolveName(name));
    } else {
      deleter.deleteFile(resolveName(name));
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    Directories.syncPath(directory);
  }

  /**
   * Does not park, because each job that is submitted to the calling worker would end the pause.
   */
  @Override
  public void pause(long durationNs) {
    try {
      Thread.sleep(Duration.ofNanos(durationNs));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public long getTotalBytes() throws IOException {
    return fileStore.getTotalSpace();
  }

  /** Free blocks are of no use without inodes, so such a disk counts as full, not as failed. */
  @Override
  public long getFreeBytes() throws IOException {
    return InodeCounts.readCounts(directory).areExhausted() ? 0 : fileStore.getUsableSpace();
  }

  @Override
  public long getMaxOpenFiles() {
    return maxOpenFiles;
  }

  @Override
  public void close() throws IOException {
    if (deleter != null) {
      deleter.close();
    }
    lock.close();
  }

  private static long readMaxOpenFiles() {
    try {
      Matcher limit = OPEN_FILES_LIMIT.matcher(Files.readString(Path.of("/proc/self/limits")));
      return limit.find() ? Long.parseLong(limit.group(1)) : Long.MAX_VALUE;
    } catch (IOException e) {
      LOG.debug("The limit of open files is unknown: {}", e.toString());
      return Long.MAX_VALUE;
    }
  }

  /** Names can come from a peer's manifest, so they must not lead out of the directory. */
  private Path resolveName(String name) throws IOException {
    if (!isValidName(name)) {
      throw new IOException("invalid file name \"" + name + "\" in " + directory);
    }
    return directory.resolve(name);
  }

  private static boolean isValidName(String name) {
    return !name.isEmpty() && !name.startsWith(".") && !name.contains("/") && !name.contains("\0");
  }

  private DiskFile openSynchronous(Path path) throws IOException {
    FileChannel readChannel = FileChannel.open(path, CREATE, READ, WRITE);
    try {
      FileChannel writeChannel = openDirect(path, WRITE, DSYNC);
      return Linux.isAvailable() && fitsBlockSize()
          ? new SynchronousFile(path, readChannel, writeChannel)
          : new ChannelFile(path, readChannel, writeChannel);
    } catch (IOException e) {
      readChannel.close();
      throw e;
    }
  }

  /** Uses the page cache if the file system cannot bypass it. */
  private FileChannel openDirect(Path path, OpenOption... options) throws IOException {
    try {
      if (fitsBlockSize()) {
        Set<OpenOption> directOptions = new HashSet<>(List.of(options));
        directOptions.add(findDirectOption());
        return FileChannel.open(path, directOptions);
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
      LOG.debug("The file system of {} does not support direct I/O", path, e);
    }
    return FileChannel.open(path, options);
  }

  /** Direct I/O in units of {@code BLOCK_SIZE} fails on a device with larger sectors. */
  private boolean fitsBlockSize() throws IOException {
    return BLOCK_SIZE % fileStore.getBlockSize() == 0;
  }

  /** A reference in source code causes a compiler warning that cannot be suppressed. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}

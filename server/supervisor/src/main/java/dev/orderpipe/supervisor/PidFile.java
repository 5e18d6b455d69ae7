package dev.orderpipe.supervisor;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.protocol.config.ClusterDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Identifies a running process. The process locks the file for its lifetime, so a file left by a
 * crash or a reboot is never mistaken for an unrelated process with the same ID.
 *
 * <p>Two bytes are locked. The first excludes other owners. The second is locked after the content
 * is written, and is the only one that readers test.
 */
public record PidFile(Path path) {
  private static final String SUFFIX = ".pid";
  private static final long OWNED_POSITION = 0;
  private static final long WRITTEN_POSITION = 1;

  /**
   * The files that this process owns, by absolute path. It must not open them again, because
   * closing any descriptor releases a POSIX lock. Also guards all locking: the JVM rejects
   * overlapping locks.
   */
  private static final Map<Path, Owner> OWNED_FILES = new HashMap<>();

  /**
   * The process that holds the lock.
   *
   * @param isVisible whether {@code pid} is valid in the PID namespace of the reader
   */
  public record Owner(long pid, LaunchMode mode, boolean isVisible) {}

  public PidFile {
    path = path.toAbsolutePath();
  }

  public static PidFile of(ClusterDirectory directory, String processName) {
    return new PidFile(directory.getRunDirectory().resolve(processName + SUFFIX));
  }

  public static List<PidFile> listFiles(ClusterDirectory directory) throws IOException {
    if (!Files.exists(directory.getRunDirectory())) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory.getRunDirectory())) {
      return paths.filter(path -> path.toString().endsWith(SUFFIX)).map(PidFile::new).toList();
    }
  }

  /** Makes this process the owner until the result is closed; empty if there is another owner. */
  public Optional<Closeable> tryAcquire(LaunchMode mode) throws IOException {
    synchronized (OWNED_FILES) {
      if (OWNED_FILES.containsKey(path)) {
        return Optional.empty();
      }
      Files.createDirectories(path.getParent());
      FileChannel channel = FileChannel.open(path, CREATE, WRITE);
      if (channel.tryLock(OWNED_POSITION, 1, false) == null) {
        channel.close();
        return Optional.empty();
      }
      Owner owner = new Owner(ProcessHandle.current().pid(), mode, /* isVisible= */ true);
      channel
          .truncate(0)
          .write(US_ASCII.encode(owner.pid() + "\n" + mode + "\n" + readPidNamespace() + "\n"));
      channel.lock(WRITTEN_POSITION, 1, false);
      OWNED_FILES.put(path, owner);
      return Optional.of(() -> releaseLock(channel));
    }
  }

  public Optional<Owner> findOwner() throws IOException {
    synchronized (OWNED_FILES) {
      Owner owner = OWNED_FILES.get(path);
      return owner == null ? readOwner() : Optional.of(owner);
    }
  }

  public boolean isOwned() throws IOException {
    return findOwner().isPresent();
  }

  private Optional<Owner> readOwner() throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      if (channel.tryLock(WRITTEN_POSITION, 1, true) != null) {
        return Optional.empty();
      }
      List<String> lines = Files.readAllLines(path);
      return lines.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new Owner(
                  Long.parseLong(lines.get(0)),
                  LaunchMode.valueOf(lines.get(1)),
                  lines.size() < 3 || lines.get(2).equals(readPidNamespace())));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Returns an empty text on a system without PID namespaces. */
  private static String readPidNamespace() throws IOException {
    Path link = Path.of("/proc/self/ns/pid");
    return Files.isSymbolicLink(link) ? Files.readSymbolicLink(link).toString() : "";
  }

  private void releaseLock(FileChannel channel) throws IOException {
    synchronized (OWNED_FILES) {
      OWNED_FILES.remove(path);
      channel.close();
    }
  }
}

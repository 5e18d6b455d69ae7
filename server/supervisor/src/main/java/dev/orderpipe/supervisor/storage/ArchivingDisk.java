package dev.orderpipe.supervisor.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.ForwardingDisk;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.CopyInProgressException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The disk of {@code directory}, which archives an audit file before it is deleted. The copy runs
 * in the background, and each deletion fails until it has succeeded.
 */
public final class ArchivingDisk implements ForwardingDisk {
  /** A copy normally takes 0.5 s. After this time it counts as failing, but continues. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);

  /** The deleting thread also backfills and verifies the record, in steps of this length. */
  private static final Duration MAX_WAIT = Duration.ofMillis(20);

  /** A repair can change or replace a file during its copy. */
  private record FileVersion(Path path, long length, FileTime modificationTime) {
    static FileVersion readVersion(Path path) throws IOException {
      return new FileVersion(path, Files.size(path), Files.getLastModifiedTime(path));
    }
  }

  private record Copy(FileVersion source, Future<?> result, long deadlineNs) {}

  private final Disk delegate;
  private final Path directory;
  private final AuditArchive archive;
  private final long clusterId;
  private final Duration copyTimeout;
  private @Nullable Copy lastCopy;

  public ArchivingDisk(Disk delegate, Path directory, AuditArchive archive, long clusterId) {
    this(delegate, directory, archive, clusterId, COPY_TIMEOUT);
  }

  public ArchivingDisk(
      Disk delegate, Path directory, AuditArchive archive, long clusterId, Duration copyTimeout) {
    this.clusterId = clusterId;
    this.delegate = delegate;
    this.directory = directory;
    this.archive = archive;
    this.copyTimeout = copyTimeout;
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {

    delegate.rename(sourceName, targetName);
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = directory.resolve(name);
    if (AuditFile.isRecordFile(name) && Files.exists(file)) {
      archiveFile(file);
    }
    delegate.delete(name);
  }

  @Override
  public Disk getDelegate() {
    return delegate;
  }

  /** Copies on at most one other thread, because a network file system can block indefinitely. */
  private synchronized void archiveFile(Path file) throws IOException {
    FileVersion source = FileVersion.readVersion(file);
    if (lastCopy == null) {
      lastCopy = startCopy(source);
    }
    Copy copy = lastCopy;
    String failure = "cannot copy " + copy.source().path() + " to " + archive.getDirectory();
    try {
      copy.result().get(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS);
      lastCopy = null;
      if (!copy.source().equals(source)) {
        throw new CopyInProgressException(file.toString());
      }
    } catch (ExecutionException e) {
      lastCopy = null;
      throw new IOException(failure + ": " + e, e);
    } catch (TimeoutException e) {
      throw System.nanoTime() - copy.deadlineNs() < 0
          ? new CopyInProgressException(file.toString())
          : new IOException(failure + ", which is still blocked: " + e, e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while archiving " + file);
    }
  }

  private Copy startCopy(FileVersion source) {
    FutureTask<Path> result =
        new FutureTask<>(
            () -> {
              archive.addFile(source.path(), clusterId);
              return source.path();
            });
    Thread.ofPlatform().name("audit-archive").daemon().start(result);
    return new Copy(source, result, System.nanoTime() + copyTimeout.toNanos());
  }
}

package dev.orderpipe.supervisor;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.recorder.store.RecordFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The disk of {@code directory}, which archives an audit file before it is deleted. If the copy
 * fails or times out, so does the deletion.
 */
final class ArchivingDisk implements Disk {
  /** A copy normally takes 0.5 s. The record grows while its retention waits for one. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);

  private final Disk delegate;
  private final Path directory;
  private final AuditArchive archive;
  private final long clusterId;
  private final Duration copyTimeout;
  private Future<?> lastCopy = CompletableFuture.completedFuture(null);

  ArchivingDisk(Disk delegate, Path directory, AuditArchive archive, long clusterId) {
    this(delegate, directory, archive, clusterId, COPY_TIMEOUT);
  }

  ArchivingDisk(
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
    if (RecordFile.isRecordFile(name) && Files.exists(file)) {
      archiveFile(file);
    }
    delegate.delete(name);
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    return delegate.open(name, mode);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public void syncDirectory() throws IOException {
    delegate.syncDirectory();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return delegate.getTotalBytes();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return delegate.getFreeBytes();
  }

  @Override
  public void pause(long durationNs) {
    delegate.pause(durationNs);
  }

  /** Copies on at most one other thread, because a network file system can block indefinitely. */
  private synchronized void archiveFile(Path file) throws IOException {
    if (!lastCopy.isDone()) {
      throw new IOException("an earlier copy to " + archive.getDirectory() + " is still blocked");
    }
    FutureTask<Path> copy =
        new FutureTask<>(
            () -> {
              archive.addFile(file, clusterId);
              return file;
            });
    lastCopy = copy;
    Thread.ofPlatform().name("audit-archive").daemon().start(copy);
    try {
      copy.get(copyTimeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("cannot copy " + file + " to " + archive.getDirectory() + ": " + e, e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while archiving " + file);
    }
  }
}

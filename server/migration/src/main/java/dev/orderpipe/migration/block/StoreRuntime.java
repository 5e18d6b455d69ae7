package dev.orderpipe.migration.block;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.BackgroundScheduler;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers, memory, files and failure state of one store. After the load, only the polling
 * thread submits jobs.
 *
 * <p>Flushes, snapshots and the closing of files share one worker, the writer. So a snapshot sees
 * the result of every earlier flush, its files stay pinned until it has pinned them itself, and no
 * snapshot reads a buffer whose flush has completed.
 */
public final class StoreRuntime {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRuntime.class);

  /** Creates a store on a new runtime. */
  public interface Loader<T> {
    T load(StoreRuntime runtime) throws IOException;
  }

  private final String name;
  private final Environment environment;
  private final FileScope files;
  private final NativeMemory memory = new NativeMemory();
  private final Map<String, Worker> workers = new TreeMap<>();
  private @Nullable IOException failure;
  private boolean closed;

  private StoreRuntime(String name, Environment environment, FileStore store) {
    this.name = name;
    this.environment = environment;
    files = new FileScope(store);
  }

  /** Runs {@code loader}, and releases what it acquired if it fails. Blocking. */
  public static <T> T load(String name, Environment environment, FileStore store, Loader<T> loader)
      throws IOException {
    return new StoreRuntime(name, environment, store).runLoader(loader);
  }

  /** Like {@link #load}, for a later step of the load. */
  public <T> T runLoader(Loader<T> loader) throws IOException {
    try {
      return loader.load(this);
    } catch (IOException e) {
      releaseResources();
      throw e;
    }
  }

  public FileScope getFiles() {
    return files;
  }

  public long getNowNs() {
    return environment.getClock().getMonotonicNs();
  }

  public NativeMemory getMemory() {
    return memory;
  }

  /** Returns the metric whose name is the store's name followed by {@code suffix}. */
  public AtomicLong registerMetric(String suffix) {
    return environment.getMetrics().register(name + "_" + suffix);
  }

  /** Returns the store's worker called {@code suffix}, which is created on first use. */
  public Worker getWorker(String suffix, Priority priority) {
    return workers.computeIfAbsent(
        suffix, _ -> environment.createWorker(name + "-" + suffix, priority));
  }

  /** Runs {@code task} on the writer in this replica's time slice, as {@link #submit} does. */
  public <T> void write(Worker.Task<T> task, Consumer<T> onSuccess) {
    submit(getWriter(), getScheduler().delayTask(task), onSuccess);
  }

  public BackgroundScheduler getScheduler() {
    return files.getStore().getScheduler();
  }

  /** A failure of {@code task} fails the store. A failed or closed store gets no callbacks. */
  public <T> void submit(Worker worker, Worker.Task<T> task, Consumer<T> onSuccess) {
    worker.submit(
        task,
        result -> {
          if (!closed && failure == null) {
            onSuccess.accept(result);
          }
        },
        this::recordFailure);
  }

  /** Closes {@code resources} after all flushes and snapshots submitted so far. */
  public void closeLater(List<? extends Closeable> resources) {
    if (!resources.isEmpty()) {
      closeLater(resources, () -> {});
    }
  }

  /** Also runs {@code onClosed} on the polling thread, after the callbacks of those flushes. */
  public void closeLater(List<? extends Closeable> resources, Runnable onClosed) {
    submit(
        getWriter(),
        () -> {
          for (Closeable resource : resources) {
            resource.close();
          }
          return resources;
        },
        _ -> onClosed.run());
  }

  /** Runs the tasks on the writer, and reports all their files, each pinned once. */
  public void writeSnapshot(
      List<Worker.Task<List<StoredFile>>> parts,
      Worker.Task<StoredFile> ownerFile,
      Consumer<List<StoredFile>> onSuccess,
      Consumer<IOException> onFailure) {
    getWriter()
        .submit(
            getScheduler().delayTask(() -> completeSnapshot(parts, ownerFile)),
            onSuccess,
            cause -> {
              // After any other failure, such as a full disk, the next snapshot may succeed.
              if (cause instanceof CorruptFileException) {
                recordFailure(cause);
              }
              onFailure.accept(cause);
            });
  }

  /** Throws the first failure of a background job, after which the store is unusable. */
  public void checkFailure() throws IOException {
    if (failure != null) {
      throw failure;
    }
  }

  /** Releases memory and files once every worker has run its queued jobs. Does not block. */
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    List<Worker> usedWorkers =
        workers.isEmpty() ? List.of(getWriter()) : List.copyOf(workers.values());
    AtomicInteger busyWorkerCount = new AtomicInteger(usedWorkers.size());
    for (Worker worker : usedWorkers) {
      worker.submit(
          () -> {
            if (busyWorkerCount.decrementAndGet() == 0) {
              releaseResources();
            }
            return worker;
          },
          _ -> {},
          cause -> LOG.warn("Closing the {} store failed", name, cause));
      worker.close();
    }
  }

  void recordFailure(IOException cause) {
    if (failure == null) {
      failure = cause;
      registerMetric("failures_total").incrementAndGet();
    }
  }

  private Worker getWriter() {
    return getWorker("writer", Priority.BACKGROUND);
  }

  private List<StoredFile> completeSnapshot(
      List<Worker.Task<List<StoredFile>>> parts, Worker.Task<StoredFile> ownerFile)
      throws IOException {
    List<StoredFile> storeFiles = new ArrayList<>();
    for (Worker.Task<List<StoredFile>> part : parts) {
      storeFiles.addAll(part.call());
    }
    FileStore store = files.getStore();
    for (StoredFile file : storeFiles) {
      if (!store.contains(file)) {
        throw new CorruptFileException(file.toString(), "an earlier read discarded it");
      }
    }
    List<StoredFile> snapshot = new ArrayList<>(storeFiles);
    snapshot.add(ownerFile.call());
    storeFiles.forEach(store::pin);
    return snapshot;
  }

  /** Frees the memory and files at once. Requires that no job was submitted. Blocking. */
  public void releaseResources() throws IOException {
    memory.free();
    files.closeAllReaders();
  }
}

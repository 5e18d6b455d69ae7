package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the snapshots of one loaded state while the stream continues. A failed or skipped
 * checkpoint is merely not reported: the peers make it stable, or the sequencer issues another.
 */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final long LASTING_FAILURE_NS = TimeUnit.SECONDS.toNanos(15);

  private final SnapshotStore store;
  private final Worker worker;
  private final StateMachine machine;
  private final Clock clock;
  private final AtomicLong writtenCheckpoints;
  private final AtomicLong skippedCheckpoints;
  private final AtomicLong failedCheckpoints;
  private final AtomicLong durationMicros;
  private final AtomicLong captureMicros;
  private final AtomicLong timestampSeconds;
  private CheckpointId durableCheckpoint;
  private List<StoredFile> durableFiles;
  private boolean writing;
  private boolean stateCorrupt;
  private @Nullable IOException lastFailure;
  private long startNs;
  private long firstFailureNs = Long.MAX_VALUE;
  private boolean isFailureLasting;

  public Checkpointer(
      SnapshotStore store, Worker worker, LoadedStage loaded, Environment environment) {
    this.store = store;
    this.worker = worker;
    machine = loaded.stage().machine();
    durableCheckpoint = CheckpointId.of(loaded.position());
    durableFiles = loaded.files();
    clock = environment.getClock();
    Metrics metrics = environment.getMetrics();
    writtenCheckpoints = metrics.register("replica_checkpoints_total");
    skippedCheckpoints = metrics.register("replica_skipped_checkpoints_total");
    failedCheckpoints = metrics.register("replica_failed_checkpoints_total");
    durationMicros = metrics.register("replica_checkpoint_duration_microseconds");
    captureMicros = metrics.register("replica_checkpoint_capture_microseconds");
    timestampSeconds = metrics.register("replica_checkpoint_timestamp_seconds");
  }

  /**
   * Starts a snapshot of the state machine, which is at {@code position}, unless one is running.
   */
  public void startCheckpoint(StreamPosition position) {
    if (writing) {
      skippedCheckpoints.incrementAndGet();
      return;
    }
    writing = true;
    startNs = clock.getMonotonicNs();
    long stateHash = machine.getStateHash();
    machine.writeSnapshot(
        files -> writeManifest(new Manifest(position, stateHash, files)),
        failure -> onFailure(position, failure));
    captureMicros.set(TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNs() - startNs));
  }

  /** Returns the newest checkpoint on disk that this state wrote or was loaded from. */
  public CheckpointId getDurableCheckpoint() {
    return durableCheckpoint;
  }

  /** Returns the files of {@link #getDurableCheckpoint}. */
  public List<StoredFile> getDurableFiles() {
    return durableFiles;
  }

  /** Returns whether a snapshot found that the state no longer matches its hash. */
  public boolean isStateCorrupt() {
    return stateCorrupt;
  }

  /** Returns why the last failed checkpoint failed, or null if none has. */
  public @Nullable IOException getLastFailure() {
    return lastFailure;
  }

  /** Returns the last failure if every checkpoint has failed for 15 s, and otherwise null. */
  public @Nullable IOException findLastingFailure() {
    return isFailureLasting ? lastFailure : null;
  }

  /** Restarts the period of {@link #findLastingFailure}. */
  public void forgetFailures() {
    firstFailureNs = Long.MAX_VALUE;
    isFailureLasting = false;
  }

  private void writeManifest(Manifest manifest) {
    worker.submit(
        () -> store.commitSnapshot(manifest),
        checkpoint -> onDurable(checkpoint, manifest.files()),
        failure -> onFailure(manifest.position(), failure));
  }

  private void onDurable(CheckpointId checkpoint, List<StoredFile> files) {
    writing = false;
    durableCheckpoint = checkpoint;
    durableFiles = files;
    forgetFailures();
    writtenCheckpoints.incrementAndGet();
    timestampSeconds.set(TimeUnit.MICROSECONDS.toSeconds(clock.getEpochMicros()));
    durationMicros.set(TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNs() - startNs));
  }

  private void onFailure(StreamPosition position, IOException failure) {
    writing = false;
    lastFailure = failure;
    firstFailureNs = Math.min(firstFailureNs, startNs);
    isFailureLasting = startNs - firstFailureNs >= LASTING_FAILURE_NS;
    stateCorrupt |= failure instanceof CorruptFileException;
    failedCheckpoints.incrementAndGet();
    LOG.warn("Cannot write checkpoint {}: {}", position.index(), failure.toString());
  }
}

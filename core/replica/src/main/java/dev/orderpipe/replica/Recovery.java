package dev.orderpipe.replica;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.LoadedStage;
import dev.orderpipe.replica.snapshot.RecoveryThrottle;
import dev.orderpipe.replica.snapshot.SnapshotLoader;
import dev.orderpipe.replica.snapshot.SnapshotTransfer;
import dev.orderpipe.replica.snapshot.StagePreloader;
import dev.orderpipe.replica.snapshot.TransferSource;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import java.io.IOException;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the state at a checkpoint that the sequencers name, from the local disk or else from a
 * peer, and retries until it succeeds. Two replicas computed that state, so a copy never counts one
 * computation twice. Meanwhile the input link buffers and repairs the stream after the checkpoint.
 *
 * <p>If the stable checkpoint is old and the peers serve requests, it first asks for a new one.
 *
 * <p>An attempt is never cancelled. Its result is checked against the cluster's state when it ends.
 */
final class Recovery implements Agent {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RESTORE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long MEMORY_RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final NodeId self;
  private final Clock clock;
  private final LinkReceiver link;
  private final ClusterView view;
  private final RecoverySources sources;
  private final SnapshotLoader loader;
  private final SnapshotTransfer transfer;
  private final AtomicLong failedAttempts;
  private CheckpointId target = CheckpointId.INITIAL;
  private int attemptEpoch;
  private long nextAttemptNs;
  private long nextRestoreNs;

  /**
   * Bounds the rate at which {@link #target} is reloaded if the cause of a discard persists. A
   * newer checkpoint does not wait, because the batches after it soon leave the rings.
   */
  private long nextReloadNs;

  /** Whether every source has failed to supply {@link #target} in {@link #attemptEpoch}. */
  private boolean targetUnobtainable;

  private @Nullable CheckpointRequest request;
  private boolean awaitingCheckpoint;
  private @Nullable LoadedStage result;
  private String activity = "waiting for a sequencer";

  /** The message of the last attempt, if that failed for lack of memory. */
  private @Nullable String memoryShortage;

  Recovery(
      ReplicaContext context,
      StagePreloader preloader,
      LinkReceiver link,
      ClusterView view,
      Worker worker,
      RecoveryThrottle throttle)
      throws IOException {
    this.link = link;
    this.view = view;
    self = context.self();
    clock = context.environment().getClock();
    Metrics metrics = context.getMetrics();

    sources = new RecoverySources(self, view);
    Worker loadWorker =
        context.environment().createWorker("loader", Environment.Priority.LATENCY_CRITICAL);
    loader = new SnapshotLoader(context.snapshots(), worker, loadWorker, preloader, metrics);
    // The newest may not be stable, and preloaded rows serve only the same or a later checkpoint.
    context.snapshots().listCheckpoints().stream()
        .sorted(Comparator.comparingLong(CheckpointId::index).reversed())
        .limit(2)
        .reduce((_, older) -> older)
        .ifPresent(loader::preloadSnapshot);
    transfer =
        new SnapshotTransfer(
            context.snapshots(),
            worker,
            context.transport().getBulkTransport(),
            throttle,
            context.environment());
    failedAttempts = metrics.register("replica_failed_recoveries_total");
  }

  /** Is called only while the replica has no state. */
  @Override
  public int doWork(long nowNs) {
    if (view.getEpoch() == 0 || nowNs < getAttemptTimeNs()) {
      return transfer.doWork(nowNs);
    }
    if (request == null) {
      request = new CheckpointRequest(view, link, nowNs);
    }
    if (request.isPending(nowNs)) {
      awaitCheckpoint();
      return transfer.doWork(nowNs);
    }
    awaitingCheckpoint = false;
    if (transfer.isRunning()) {
      transfer.stopPrefetch();
      return transfer.doWork(nowNs);
    }
    startAttempt(view.getNewestCheckpoint());
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    if (awaitingCheckpoint && request != null) {
      return Math.min(request.getDeadlineNs(), transfer.getNextDeadlineNs());
    }
    if (transfer.isRunning()) {
      return transfer.getNextDeadlineNs();
    }
    return view.getEpoch() == 0 ? NO_DEADLINE : getAttemptTimeNs();
  }

  /**
   * Returns the recovered stage, with the link positioned after it, or null if there is none yet.
   * After a result, the next {@link #doWork} starts a new recovery.
   */
  @Nullable LoadedStage takeResult() {
    LoadedStage loaded = result;
    if (loaded == null) {
      return null;
    }
    result = null;
    request = null;
    memoryShortage = null;
    nextAttemptNs = 0;
    targetUnobtainable = false;
    if (attemptEpoch != view.getEpoch()) {
      if (!target.equals(view.getStableCheckpoint())) {
        loaded.stage().machine().close();
        return null;
      }
      positionLink();
    }
    nextReloadNs = clock.getMonotonicNs() + RETRY_DELAY_NS;
    return loaded;
  }

  /** Copies the stable checkpoint beside {@code stage}, if that waits in vain for a later one. */
  int restoreStableCheckpoint(RunningStage stage, long nowNs) {
    if (stage.needsStableCheckpoint(nowNs) && !transfer.isRunning() && nowNs >= nextRestoreNs) {
      nextRestoreNs = nowNs + RESTORE_INTERVAL_NS;
      if (sources.isExhausted()) {
        sources.startAttempt();
      }
      CheckpointId stable = view.getStableCheckpoint();
      transfer.fetchSnapshot(
          stable,
          sources.takeNextSource(),
          view.createRetention(),
          () -> stage.recordCopy(stable),
          failure -> LOG.warn("{} cannot copy {}: {}", self, stable, failure.toString()));
    }
    return transfer.doWork(nowNs);
  }

  long getTransferDeadlineNs() {
    return transfer.getNextDeadlineNs();
  }

  /** Takes back the last result, which the next {@link #takeResult} returns if it is stable. */
  void offerState(@Nullable LoadedStage unchanged) {
    result = unchanged;
  }

  /** {@code EMPTY} asks the sequencers for another checkpoint, or for a rewind. */
  ReplicaState getState() {
    boolean failing = targetUnobtainable && isTargetCurrent() && !transfer.isProgressing();
    return awaitingCheckpoint || failing ? ReplicaState.EMPTY : ReplicaState.LOADING;
  }

  String describeActivity() {
    return memoryShortage == null ? activity : memoryShortage;
  }

  /** No peer's copy is smaller, but a later checkpoint can be. */
  void onMemoryShortage(InsufficientMemoryException shortage) {
    if (memoryShortage == null) {
      LOG.error("{} has {}. Add memory; see docs/reference/limits.md", self, shortage.getMessage());
    }
    memoryShortage = shortage.getMessage();
    targetUnobtainable = true;
    failedAttempts.incrementAndGet();
    nextAttemptNs = clock.getMonotonicNs() + MEMORY_RETRY_DELAY_NS;
  }

  private long getAttemptTimeNs() {
    return isTargetCurrent() ? Math.max(nextAttemptNs, nextReloadNs) : nextAttemptNs;
  }

  private void awaitCheckpoint() {
    if (!awaitingCheckpoint) {
      awaitingCheckpoint = true;
      activity = "waiting for a new checkpoint";
      link.clearPosition();
      if (!transfer.isRunning()) {
        transfer.prefetchSnapshot(
            view.getStableCheckpoint(), sources.getFirstSource(), view.createRetention());
      }
    }
  }

  private void startAttempt(CheckpointId checkpoint) {
    targetUnobtainable &= isTargetCurrent();
    target = checkpoint;
    nextAttemptNs = NO_DEADLINE;
    nextReloadNs = 0;
    sources.startAttempt();
    positionLink();
    loadTarget();
  }

  private void positionLink() {
    attemptEpoch = view.getEpoch();
    link.reset(attemptEpoch, target.index(), target.inputDigest());
  }

  private void loadTarget() {
    activity = "loading " + target;
    loader.loadSnapshot(target, loaded -> result = loaded, this::onSourceFailed);
  }

  private void onFetched(long startIndex, long startNs) {
    long nowNs = clock.getMonotonicNs();
    LOG.info(
        "{} has fetched {} in {} ms", self, target, TimeUnit.NANOSECONDS.toMillis(nowNs - startNs));
    loader.preloadSnapshot(target);
    if (request != null && request.tryRenewAfterTransfer(startIndex, nowNs - startNs, nowNs)) {
      nextAttemptNs = 0;
    } else {
      activity = "loading " + target;
      loader.runAfterPreloads(() -> onPreloaded(nowNs));
    }
  }

  private void onPreloaded(long fetchedNs) {
    long nowNs = clock.getMonotonicNs();
    if (request != null && request.tryRenewAfterPreload(nowNs - fetchedNs, nowNs)) {
      nextAttemptNs = 0;
    } else {
      loadTarget();
    }
  }

  private void onSourceFailed(IOException failure) {
    if (failure instanceof InsufficientMemoryException shortage) {
      onMemoryShortage(shortage);
      return;
    }
    sources.recordFailure(failure);
    if (!isTargetCurrent()) {
      if (request != null) {
        request.renew(clock.getMonotonicNs());
      }
      nextAttemptNs = 0;
    } else if (sources.isExhausted()) {
      onAttemptFailed();
    } else {
      fetchTarget(sources.takeNextSource());
    }
  }

  private void fetchTarget(TransferSource source) {
    activity = "fetching " + target + " from " + source.fileDonors();
    if (!targetUnobtainable) {
      LOG.info("{} is {} after {}", self, activity, sources.getFailures().getLast());
    }

    long startIndex = view.getCommitIndex();
    long startNs = clock.getMonotonicNs();
    transfer.fetchSnapshot(
        target,
        source,
        view.createRetention(),
        () -> onFetched(startIndex, startNs),
        this::onSourceFailed);
  }

  private void onAttemptFailed() {
    activity = "cannot obtain " + target;
    memoryShortage = null;
    if (!targetUnobtainable) {
      LOG.warn("{} {}: {}", self, activity, sources.getFailures());
    }
    targetUnobtainable = true;
    failedAttempts.incrementAndGet();
    loader.retryUnreadableFiles();
    nextAttemptNs = clock.getMonotonicNs() + RETRY_DELAY_NS;
  }

  private boolean isTargetCurrent() {
    return attemptEpoch == view.getEpoch() && target.equals(view.getNewestCheckpoint());
  }
}

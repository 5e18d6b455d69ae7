package dev.orderpipe.replica;

import dev.orderpipe.feed.decisions.DecisionSender;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Worker;
import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.Checkpointer;
import dev.orderpipe.replica.snapshot.FileScrubber;
import dev.orderpipe.replica.snapshot.LoadedStage;
import dev.orderpipe.replica.snapshot.SnapshotMonitor;
import dev.orderpipe.replica.stage.BatchApplier;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.replica.stage.Prefetcher;
import dev.orderpipe.replica.stage.Responder;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The apply loop of one loaded state, in one epoch. A recovery replaces the whole object. */
final class RunningStage implements Agent, MessageHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RunningStage.class);

  /** Bounds one cycle, so that a replica with a backlog still polls its socket and reports. */
  private static final int MAX_RECORDS_PER_CYCLE = 2048;

  private static final int PIPELINED_RECORDS_PER_CYCLE = 128;

  /** About a third of the records in a pipelined batch. */
  private static final int CYCLE_RECORDS_PER_BACKLOG_BATCH = 64;

  /** Exceeds the usual duration of a checkpoint, and that of the replay after a rewind. */
  private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final CatchUpDetector catchUp = new CatchUpDetector();
  private final NodeId self;
  private final int epoch;
  private final Transport transport;
  private final LinkReceiver link;
  private final ClusterView view;
  private final BatchHistory history;
  private final LoadedStage loaded;
  private final StateMachine machine;
  private final Prefetcher prefetcher;
  private final BatchApplier applier;
  private final StageInput input;
  private final StageOutput output;

  /** Only the reply stage has one. */
  private final @Nullable DecisionSender decisions;

  private final Checkpointer checkpointer;
  private final FileScrubber scrubber;
  private final SnapshotMonitor snapshotMonitor;
  private final ApplyMetrics metrics;
  private final boolean overlapsStages;
  private final RedundancyTracker redundancy;
  private final long startNs;
  private @Nullable DiscardCause storageFailure;
  private @Nullable InsufficientMemoryException memoryShortage;

  /** {@code link} continues after the position of {@code loaded}, in the epoch of {@code view}. */
  RunningStage(
      ReplicaContext context,
      LoadedStage loaded,
      LinkReceiver link,
      ClusterView view,
      BatchHistory history,
      Worker snapshotWorker,
      RedundancyTracker redundancy) {
    this.redundancy = redundancy;
    startNs = context.environment().getClock().getMonotonicNs();
    this.loaded = loaded;
    this.link = link;
    this.view = view;
    this.history = history;
    history.resetTo(loaded.position());
    self = context.self();
    epoch = view.getEpoch();
    transport = context.transport();
    machine = loaded.stage().machine();
    prefetcher = loaded.stage().prefetcher();
    applier = new BatchApplier(machine, loaded.position(), context.observer());
    input = new StageInput(link, machine, applier, context.settings().plansOnSecondThread());
    Responder responder = loaded.stage().responder();
    overlapsStages = responder == null && context.settings().overlapsStages();
    output =
        responder == null
            ? new LinkOutput(context, link, view, catchUp, loaded.position())
            : new ReplyOutput(responder, link, history, catchUp, view, context.self());
    decisions =
        responder == null
            ? null
            : new DecisionSender(
                transport, context.environment().getRandom().nextLong(), loaded.position().index());
    checkpointer =
        new Checkpointer(context.snapshots(), snapshotWorker, loaded, context.environment());
    scrubber =
        new FileScrubber(
            context.snapshots().getFileStore(),
            checkpointer::getDurableFiles,
            context.environment());
    snapshotMonitor = new SnapshotMonitor(context.snapshots(), snapshotWorker);
    metrics = new ApplyMetrics(context.environment());
  }

  @Override
  public int doWork(long nowNs) {
    catchUp.setEjectedForSilence(view.isEjectedForSilence(self));
    long sentIndex = output.getSentIndex();
    int workCount = applyBatches(nowNs);
    recordProgress(nowNs);
    workCount += output.doWork(nowNs);
    if (workCount > 0) {
      // Requests do not wait for the background work below.
      transport.flush();
      if (catchUp.isCaughtUp()) {
        metrics.recordSent(history, sentIndex, output.getSentIndex());
      }
    }
    if (decisions != null) {
      decisions.setStableIndex(view.getStableCheckpoint().index());
      decisions.releaseThrough(output.getSentIndex());
      workCount += decisions.doWork(nowNs);
    }
    metrics.publishLatencies(nowNs);
    if (holdsStableCheckpoint()) {
      snapshotMonitor.startCheckIfDue(checkpointer.getDurableCheckpoint(), nowNs);
    }
    return workCount
        + machine.doWork(nowNs)
        + (catchUp.isCaughtUp() ? prefetcher.doWork(nowNs) : 0)
        + (mayScrub() ? scrubber.doWork(nowNs) : 0);
  }

  /** In an outage, the peers' files may be unverified too, or their replacement waits for this. */
  private boolean mayScrub() {
    return catchUp.isCaughtUp() || !view.isAvailable();
  }

  /** Returns whether replies wait for a message from another reply replica, or for its timeout. */
  boolean hasPendingReplies() {
    return self.role() == Role.REPLY && output.getNextDeadlineNs() != Long.MAX_VALUE;
  }

  boolean hasVerifiedFiles() {
    return scrubber.areFilesVerified();
  }

  /**
   * Full or stalled disks in another group can prevent every later checkpoint from being stable.
   */
  boolean needsStableCheckpoint(long nowNs) {
    return !redundancy.isRestored() && nowNs - startNs >= STALL_TIMEOUT_NS;
  }

  void recordCopy(CheckpointId checkpoint) {
    redundancy.recordCheckpoint(checkpoint.index());
  }

  private void recordProgress(long nowNs) {
    redundancy.recordCheckpoint(getDurableCheckpoint().index());
    if (redundancy.isRestored()) {
      catchUp.recordProgress(
          applier.getIndex(), Math.max(view.getCommitIndex(), link.getHighestIndex()), nowNs);
    }
  }

  private boolean holdsStableCheckpoint() {
    long index = view.getStableCheckpoint().index();
    return index != CheckpointId.INITIAL.index() && index == getDurableCheckpoint().index();
  }

  private int applyBatches(long nowNs) {
    long startIndex = applier.getIndex();
    long sequenceLimit = applier.getSequence() + getCycleRecordLimit();
    try {
      while (applier.getSequence() < sequenceLimit
          && (decisions == null || decisions.hasRoomForBatch())
          && input.tryApplyNextBatch()) {
        onBatchApplied();
      }
    } catch (InsufficientMemoryException e) {
      memoryShortage = e;
      storageFailure = DiscardCause.INSUFFICIENT_MEMORY;
      return 1;
    } catch (IOException e) {
      LOG.warn("Cannot apply batch {}: {}", applier.getIndex() + 1, e.toString());
      storageFailure =
          e instanceof CorruptFileException
              ? DiscardCause.CORRUPT_STATE
              : DiscardCause.DISK_FAILURE;
      return 1;
    }
    if (applier.getIndex() > startIndex) {
      metrics.recordApplied(history, startIndex, nowNs, !catchUp.isCaughtUp());
    }
    return (int) (applier.getIndex() - startIndex);
  }

  /**
   * A cycle applies about a third of the backlog, so that the next stage starts on a burst early,
   * and the cost of the datagrams that end a cycle falls as the load rises.
   */
  private long getCycleRecordLimit() {
    if (!overlapsStages || !catchUp.isCaughtUp()) {
      return MAX_RECORDS_PER_CYCLE;
    }
    long backlogBatchCount = link.getHighestIndex() - applier.getIndex();
    return Math.clamp(
        backlogBatchCount * CYCLE_RECORDS_PER_BACKLOG_BATCH,
        PIPELINED_RECORDS_PER_CYCLE,
        MAX_RECORDS_PER_CYCLE);
  }

  private void onBatchApplied() {
    history.addBatch(
        applier.getIndex(),
        applier.getSequence(),
        applier.getInputDigest(),
        applier.getOutputDigest(),
        input.getTimestampMicros());
    output.onBatchApplied(applier);
    if (decisions != null) {
      decisions.addBatch(applier.getOutput(), applier.getOutputDigest());
    }
    if (applier.isAtCheckpoint() && view.isUsefulCheckpoint(applier.getIndex())) {
      checkpointer.startCheckpoint(applier.getPosition());
    }
  }

  @Override
  public long getNextDeadlineNs() {
    long scrubDeadlineNs = catchUp.isCaughtUp() ? scrubber.getNextDeadlineNs() : Long.MAX_VALUE;
    long decisionDeadlineNs = decisions == null ? Long.MAX_VALUE : decisions.getNextDeadlineNs();
    return Math.min(
        Math.min(output.getNextDeadlineNs(), decisionDeadlineNs),
        Math.min(machine.getNextDeadlineNs(), scrubDeadlineNs));
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    output.onMessage(sender, type, buffer, offset, length);
    if (catchUp.isCaughtUp()) {
      prefetcher.onMessage(sender, type, buffer, offset, length);
    }
    if (decisions != null) {
      decisions.onMessage(sender, type, buffer, offset, length);
    }
  }

  /**
   * Returns why this state cannot continue, or null. After falling off the ring it is kept until a
   * later checkpoint is stable, because a silent sender may return with the missing batch.
   */
  @Nullable DiscardCause findDiscardCause() {
    if (epoch != view.getEpoch()) {
      return DiscardCause.REWIND;
    }
    if (storageFailure != null) {
      return storageFailure;
    }
    if (checkpointer.isStateCorrupt() || snapshotMonitor.isDamaged(view.getStableCheckpoint())) {
      return DiscardCause.CORRUPT_STATE;
    }
    if (link.isOutvoted()) {
      return DiscardCause.OUTVOTED_INPUT;
    }
    boolean canSkipAhead = view.getStableCheckpoint().index() > applier.getIndex();
    return canSkipAhead && link.hasFallenOffRing() ? DiscardCause.FELL_OFF_RING : null;
  }

  ReplicaState getState() {
    if (link.hasFallenOffRing()) {
      return ReplicaState.EMPTY;
    }
    return catchUp.isCaughtUp() ? ReplicaState.LIVE : ReplicaState.CATCHING_UP;
  }

  @Nullable InsufficientMemoryException getMemoryShortage() {
    return memoryShortage;
  }

  @Nullable IOException findLastingWriteFailure() {
    return checkpointer.findLastingFailure();
  }

  void forgetWriteFailures() {
    checkpointer.forgetFailures();
  }

  List<StoredFile> getSnapshotFiles() {
    return checkpointer.getDurableFiles();
  }

  CheckpointId getDurableCheckpoint() {
    return checkpointer.getDurableCheckpoint();
  }

  String describeActivity() {
    return switch (getState()) {
      case EMPTY -> "waiting for a stable checkpoint after batch " + applier.getIndex();
      case CATCHING_UP -> "at batch " + applier.getIndex() + " of " + view.getCommitIndex();
      default -> scrubber.describeActivity();
    };
  }

  /** Returns the loaded state instead of closing it, if a rewind has found it still unchanged. */
  @Nullable LoadedStage stop(DiscardCause cause) {
    output.close();
    scrubber.close();
    if (cause == DiscardCause.REWIND
        && storageFailure == null
        && applier.getIndex() == loaded.position().index()) {
      return loaded;
    }
    machine.close();
    return null;
  }
}

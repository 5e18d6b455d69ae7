package dev.orderpipe.replica;

import dev.orderpipe.io.DiskSpaceMonitor;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ClusterStateDecoder;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.NodeService;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.LoadedStage;
import dev.orderpipe.replica.snapshot.RecoveryThrottle;
import dev.orderpipe.replica.snapshot.SnapshotCleaner;
import dev.orderpipe.replica.snapshot.SnapshotServer;
import dev.orderpipe.replica.snapshot.StagePreloader;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.BackgroundScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a stage. It alternates between a {@link Recovery}, which obtains the state at the
 * stable checkpoint, and a {@link RunningStage}, which applies the stream until that state has to
 * be discarded. A start, a rejoin and a rewind differ only in their {@link DiscardCause}.
 */
public final class ReplicaService implements NodeService {
  /** 1 until this process has written or read every file of its newest checkpoint. */
  public static final String UNVERIFIED_METRIC = "replica_checkpoint_unverified";

  /** 1 while its newest checkpoint precedes the stable one. */
  public static final String OUTDATED_METRIC = "replica_checkpoint_outdated";

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaService.class);

  private final ClusterStateDecoder clusterState = new ClusterStateDecoder();
  private final BatchHistory history = new BatchHistory();
  private final ReplicaContext context;
  private final PinnedCheckpoints pinned;
  private final ClusterView view;
  private final LinkReceiver link;
  private final WitnessFile witnessFile;
  private final Worker snapshotWorker;
  private final RecoveryThrottle throttle;
  private final Recovery recovery;
  private final RedundancyTracker redundancy;
  private final SnapshotCleaner cleaner;
  private final DiskSpaceMonitor diskSpace;
  private final DiskReserve reserve;
  private final Reporter reporter;
  private final BackgroundScheduler scheduler;
  private final AtomicLong unverifiedGauge;
  private final AtomicLong outdatedGauge;
  private @Nullable RunningStage running;
  private ReplicaState state = ReplicaState.LOADING;

  /** Names the current state, so that a result on an earlier one is not applied to it. */
  private int stateNonce;

  private boolean diverged;
  private long checkedStableIndex;

  /** Also starts to serve snapshots to its peers, until the process ends. */
  public ReplicaService(ReplicaContext context, StagePreloader preloader) throws IOException {
    this.context = context;
    context.snapshots().checkWritable(context.settings().minFreeDiskBytes());
    Environment environment = context.environment();
    Role role = context.self().role();
    pinned = new PinnedCheckpoints(context.snapshots().listCheckpoints());
    view = new ClusterView(role, pinned, context.settings().minFreeDiskBytes());
    link =
        new LinkReceiver(
            environment, context.transport(), role.getUpstream(), context.settings().link());
    witnessFile = new WitnessFile(context.snapshots().getDisk(), link.getWitness(), environment);
    // Requests wait for the load during a rewind, and a starved rejoin never catches up.
    snapshotWorker = environment.createWorker("snapshot", Environment.Priority.LATENCY_CRITICAL);
    throttle = new RecoveryThrottle(context.settings().transfer());
    recovery = new Recovery(context, preloader, link, view, snapshotWorker, throttle);
    redundancy = new RedundancyTracker(view, link);
    cleaner = new SnapshotCleaner(context.snapshots(), snapshotWorker);
    diskSpace =
        new DiskSpaceMonitor(
            context.snapshots().getDisk(),
            context.settings().minFreeDiskBytes(),
            snapshotWorker,
            context.getMetrics());
    reserve = new DiskReserve(context, snapshotWorker);
    reporter = new Reporter(context, link, history, diskSpace);
    scheduler = context.snapshots().getFileStore().getScheduler();
    scheduler.assignReplicaIndex(context.self().replicaIndex(), environment.getClock());
    stateNonce = createStateNonce();
    unverifiedGauge = context.getMetrics().register(UNVERIFIED_METRIC);
    outdatedGauge = context.getMetrics().register(OUTDATED_METRIC);
    for (DiscardCause cause : DiscardCause.values()) {
      context.getMetrics().register(cause.getMetricName());
    }
    context
        .transport()
        .getBulkTransport()
        .listen(new SnapshotServer(context.snapshots(), context.getMetrics()));
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    NodeId node = sender.getNode();
    boolean fromSequencer = node != null && node.role() == Role.SEQUENCER;
    if (fromSequencer
        && type == MessageType.CLUSTER_STATE
        && length >= ClusterStateDecoder.BLOCK_LENGTH) {
      onClusterState(Objects.requireNonNull(node).replicaIndex(), buffer, offset);
    } else if (fromSequencer && type == MessageType.CONGESTION) {
      throttle.recordCongestion(context.environment().getClock().getMonotonicNs());
    }
    link.onMessage(sender, type, buffer, offset, length);
    if (running != null) {
      running.onMessage(sender, type, buffer, offset, length);
    }
  }

  private void onClusterState(int replicaIndex, Buffer buffer, int offset) {
    clusterState.wrap(
        buffer, offset, ClusterStateDecoder.BLOCK_LENGTH, ClusterStateDecoder.SCHEMA_VERSION);
    diverged |=
        running != null && clusterState.divergedNonces(context.self().index()) == stateNonce;
    view.updateFrom(clusterState);
    link.setEjected(view.isEjected(context.self()));
    pinned.recordAnnouncement(
        replicaIndex, clusterState.stableIndex(), clusterState.fallbackIndex());
    throttle.recordSequence(
        clusterState.lastSequence(), context.environment().getClock().getMonotonicNs());
  }

  @Override
  public int doWork(long nowNs) {
    redundancy.sampleStream();
    int workCount = running == null ? runRecovery(nowNs) : runStage(running, nowNs);
    link.expectIndex(view.getCommitIndex(), nowNs);
    workCount += nowNs < throttle.getPauseEndNs() ? 0 : link.doWork(nowNs);
    updateState();
    witnessFile.writeIfDue(nowNs);
    int reportCount = reporter.sendReportIfDue(nowNs);
    if (reportCount > 0) {
      link.getWitness().sendReportIfDue(nowNs); // It shares the report's datagram.
    }
    return workCount + reportCount;
  }

  private int runRecovery(long nowNs) {
    LoadedStage loaded = recovery.takeResult();
    if (loaded == null) {
      return recovery.doWork(nowNs);
    }
    running = new RunningStage(context, loaded, link, view, history, snapshotWorker, redundancy);
    reserve.extendFor(loaded.files());
    return 1;
  }

  private int runStage(RunningStage stage, long nowNs) {
    DiscardCause cause = diverged ? DiscardCause.DIVERGED : stage.findDiscardCause();
    if (cause != null) {
      discardState(stage, cause);
      return runRecovery(nowNs);
    }
    checkDiskFailure(stage);
    if (cleaner.isDue(pinned.getVersion(), nowNs)) {
      reserve.extendFor(stage.getSnapshotFiles());
      cleaner.startCleanup(view.createRetention(), pinned.getVersion(), nowNs);
    }
    return stage.doWork(nowNs) + recovery.restoreStableCheckpoint(stage, nowNs);
  }

  /**
   * Ends the process if its disk has failed, so that the slot can be replaced. That happens only
   * when both peers have just stored a checkpoint, and so can do without this replica.
   */
  private void checkDiskFailure(RunningStage stage) {
    if (diskSpace.isLow()) {
      stage.forgetWriteFailures();
    }
    if (checkedStableIndex == view.getStableCheckpoint().index()) {
      return;
    }
    checkedStableIndex = view.getStableCheckpoint().index();
    IOException failure = stage.findLastingWriteFailure();
    if (failure != null) {
      throw new UncheckedIOException(
          "no checkpoint could be written for 15 s, although the disk has free space", failure);
    }
  }

  private void discardState(RunningStage stage, DiscardCause cause) {
    LOG.warn(
        "{} discards its state at batch {}: {}",
        context.self(),
        history.getLastIndex(),
        cause.getDescription());
    context.getMetrics().register(cause.getMetricName()).incrementAndGet();
    recovery.offerState(stage.stop(cause));
    InsufficientMemoryException shortage = stage.getMemoryShortage();
    if (shortage != null) {
      recovery.onMemoryShortage(shortage);
    }
    running = null;
    redundancy.startRecovery();
    history.resetTo(StreamPosition.INITIAL);
    stateNonce = createStateNonce();
    diverged = false;
  }

  private void updateState() {
    ReplicaState previousState = state;
    state = running == null ? recovery.getState() : running.getState();
    if (state != previousState) {
      LOG.info(
          "{} is {} in epoch {} at batch {}",
          context.self(),
          state,
          view.getEpoch(),
          history.getLastIndex());
    }
    scheduler.setCatchingUp(state != ReplicaState.LIVE);
    scheduler.setDelaysWrites(
        state == ReplicaState.LIVE
            && view.isAvailable()
            && !view.hasEjectedNode()
            && !view.isStandby());
    CheckpointId checkpoint =
        running == null ? CheckpointId.INITIAL : running.getDurableCheckpoint();
    if (running != null) {
      diskSpace.setSnapshotFileCount(running.getSnapshotFiles().size());
    }
    boolean isVerified = running != null && running.hasVerifiedFiles();
    unverifiedGauge.setRelease(isVerified ? 0 : 1);
    outdatedGauge.setRelease(checkpoint.index() < view.getStableCheckpoint().index() ? 1 : 0);
    reporter.setFilesVerified(isVerified);
    reporter.setCondition(view.getEpoch(), stateNonce, state, checkpoint);
  }

  private int createStateNonce() {
    return context.environment().getRandom().nextInt(1, Integer.MAX_VALUE);
  }

  @Override
  public long getNextDeadlineNs() {
    long phaseDeadlineNs =
        running == null
            ? recovery.getNextDeadlineNs()
            : Math.min(running.getNextDeadlineNs(), recovery.getTransferDeadlineNs());
    long repairDeadlineNs = Math.max(link.getNextDeadlineNs(), throttle.getPauseEndNs());
    return Math.min(phaseDeadlineNs, Math.min(repairDeadlineNs, reporter.getNextDeadlineNs()));
  }

  @Override
  public long getDeferralEndNs(long proposedNs) {
    boolean canDefer =
        state == ReplicaState.LIVE && running != null && !running.hasPendingReplies();
    return canDefer ? proposedNs : 0;
  }

  @Override
  public NodeStatus getStatus() {
    return new NodeStatus(
        state == ReplicaState.LIVE,
        /* leader= */ false,
        view.isAvailable(),
        view.getViewNumber(),
        view.getEpoch(),
        history.getSequence(history.getLastIndex()),
        history.getStatusDigests(),
        view.listEjections(),
        running == null ? recovery.describeActivity() : running.describeActivity());
  }
}

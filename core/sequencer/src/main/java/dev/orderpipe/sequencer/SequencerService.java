package dev.orderpipe.sequencer;

import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.health.LossProber;
import dev.orderpipe.control.policy.Policy;
import dev.orderpipe.control.replacement.ReplacementContext;
import dev.orderpipe.control.replacement.SlotReplacer;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordEncoder;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskSpaceMonitor;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import dev.orderpipe.multicast.CommitSender;
import dev.orderpipe.multicast.LinkSender;
import dev.orderpipe.multicast.RingSizer;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.transport.LossProbes;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.NodeService;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.sequencer.session.BatchingWarmUp;
import dev.orderpipe.sequencer.session.ClientEndpoint;
import dev.orderpipe.sequencer.session.SessionIntake;
import dev.orderpipe.sequencer.site.AcceptedDataLoss;
import dev.orderpipe.sequencer.site.ChildLearner;
import dev.orderpipe.sequencer.site.EntryCopier;
import dev.orderpipe.sequencer.site.Learner;
import dev.orderpipe.sequencer.site.SiteAgent;
import dev.orderpipe.sequencer.site.SplitAgent;
import dev.orderpipe.sequencer.stream.BatchController;
import dev.orderpipe.sequencer.stream.Emitter;
import dev.orderpipe.sequencer.stream.FlowWindow;
import dev.orderpipe.sequencer.stream.LogAppender;
import dev.orderpipe.sequencer.stream.Stamper;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the sequencer group. The owner registers it as the listener of the replicated log,
 * and passes the log its own messages; {@link #doWork} drives the log.
 */
public final class SequencerService implements NodeService, LogListener {
  private static final Logger LOG = LoggerFactory.getLogger(SequencerService.class);

  private final SequencerState committed = new SequencerState();
  private final StallDetector stallDetector = new StallDetector();
  private final SequencerSettings settings;
  private final Environment environment;
  private final Transport transport;
  private final ReplicatedLog log;
  private final AuditLog auditLog;
  private final LogMigration migration;
  private final ClusterMonitor monitor;
  private final FlowWindow window;
  private final BatchController batching;
  private final RingSizer ringSizer = new RingSizer();
  private final LinkSender link;
  private final Emitter emitter;
  private final ClientEndpoint clients;
  private final CommitHandler commits;
  private final Announcer announcer;
  private final Heartbeat heartbeat;
  private final MessageRouter router;
  private final SlotReplacer replacer;
  private final SiteAgent sites;
  private final SplitAgent splits;
  private final IntFunction<FeedClient> feedsByPartition;
  private final AcceptedDataLoss dataLoss;
  private @Nullable LogAppender leader;

  public SequencerService(
      NodeId self,
      SequencerSettings settings,
      ClusterConfig config,
      Environment environment,
      Transport transport,
      ReplicatedLog log,
      AuditLog auditLog,
      LogMigration migration,
      Disk dataDisk,
      IntFunction<FeedClient> feedsByPartition) {
    this.feedsByPartition = feedsByPartition;
    this.settings = settings;
    this.environment = environment;
    this.transport = transport;
    this.log = log;
    this.auditLog = auditLog;
    this.migration = migration;
    dataLoss = new AcceptedDataLoss(dataDisk, environment);
    Metrics metrics = environment.getMetrics();
    link = new LinkSender(environment, transport, Role.ORDER, settings.link());
    Worker diskWorker = environment.createWorker("disk-space", Environment.Priority.BACKGROUND);
    monitor = new ClusterMonitor(self, environment.getClock(), metrics);
    monitor.setPlacement(transport::isSameHost);
    monitor.setMinRoundInterval(settings.roundIntervals().min());
    window = new FlowWindow(settings.getWindowSize());
    batching =
        new BatchController(
            settings.roundIntervals(), settings.getWindowSize(), environment.getClock(), metrics);
    emitter =
        new Emitter(
            link, new CommitSender(transport), log, monitor, settings.getWindowSize(), metrics);

    clients = new ClientEndpoint(self, log, committed, transport, environment);
    commits =
        new CommitHandler(committed, log, emitter, monitor, clients, migration, transport, metrics);
    router = new MessageRouter(clients, monitor, batching, link, commits);
    SlotChannel channel = transport.getSlotChannel();
    splits =
        new SplitAgent(
            self,
            settings.partition().partition(),
            config,
            channel,
            log,
            committed,
            monitor,
            auditLog::recordLiveReader,
            environment);
    sites = new SiteAgent(self, channel, log, committed, monitor, splits, environment);
    announcer = new Announcer(self, transport, log, committed, monitor, auditLog);
    heartbeat =
        new Heartbeat(
            environment.getClock(),
            announcer,
            monitor,
            new LossProber(
                self,
                settings.heartbeatsPerLossProbe(),
                monitor,
                node -> committed.getMembership().getCause(node),
                new LossProbes(transport),
                metrics),
            new DiskSpaceMonitor(dataDisk, settings.minFreeDiskBytes(), diskWorker, metrics),
            clients);
    replacer =
        new SlotReplacer(
            new ReplacementContext(
                settings.partition().partition(),
                self,
                config.replacement(),
                transport.getSlotChannel(),
                environment.getRandom()),
            committed,
            monitor);
    warmUpLeader();
  }

  /**
   * Loads and links the leader's code, which would otherwise prolong this member's first failover.
   */
  private void warmUpLeader() {
    startLeader();
    onLeadershipLost();
    replacer.warmUp();
    BatchWriter batch = new BatchWriter(settings.maxPayloadBytes());
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    ControlRecordEncoder.appendRecord(new ControlRecord.Checkpoint(), batch);
    BatchingWarmUp.batchScratchRequests(batch);
  }

  public RestorePointServer getRestorePoints() {
    return commits.getRestorePoints();
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    // Before its fork, a child has the parent's sessions, which a client must not take for its own.
    if (sender.getNode() != null || !committed.getSites().isUnforkedChild()) {
      router.onMessage(sender, type, buffer, offset, length);
    }
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = log.doWork(nowNs);
    replacer.doWork(nowNs);
    boolean caughtUp = commits.isCaughtUp();
    getRestorePoints().setCaughtUp(caughtUp);
    dataLoss.recordProgress(caughtUp, committed.getLastSequence());
    if (nowNs >= heartbeat.getNextTickNs()) {
      sites.runTick(caughtUp, nowNs);
      heartbeat.runTick(
          caughtUp && splits.findMissingSplit() == null, sites.exceedsLagLimit(), nowNs);
      stallDetector.recordProgress(log, monitor, nowNs);
      if (settings.speculates()) {
        emitter.updateSpeculation(committed.getLastSequence(), nowNs);
      }
      if (leader != null) {
        abdicateIfCutOff();
        leader.reviewCluster();
      }
      if (leader != null && leader.pollCongestion(nowNs) && heartbeat.isAvailable()) {
        announcer.sendCongestion();
      }
      workCount++;
    }
    // Committed batches leave before new ones are stamped, and those before the local write starts.
    emitter.setEnabled(caughtUp);
    workCount += emitter.doWork(nowNs);
    int batchCount = leader == null ? 0 : leader.appendBatches(nowNs);
    if (batchCount > 0) {
      transport.flush();
    }
    log.flush();
    return workCount + batchCount;
  }

  private void abdicateIfCutOff() {
    Role unreachableStage = monitor.findStageReachedOnlyByPeer();
    if (unreachableStage != null) {
      log.abdicate(
          "only another member receives the reports of the " + unreachableStage + " stage");
    }
  }

  @Override
  public long getNextDeadlineNs() {
    long roundNs = leader == null ? Long.MAX_VALUE : leader.getNextDeadlineNs();
    return Math.min(
        Math.min(roundNs, heartbeat.getNextTickNs()),
        Math.min(log.getNextDeadlineNs(), emitter.getNextDeadlineNs()));
  }

  @Override
  public long getDeferralEndNs(long proposedNs) {
    if (!heartbeat.isAvailable() || emitter.isReplaying()) {
      return 0;
    }
    return leader == null ? proposedNs : batching.getQueueingEndNs();
  }

  @Override
  public void onEntry(long index, long view, long digest, Buffer payload, int offset, int length) {
    boolean wasDeciding = committed.getSites().isDeciding();
    boolean wasUnforked = committed.getSites().isUnforkedChild();
    window.recordBatch(index, length);
    batching.recordCommit(index);

    link.growRing(ringSizer.recordBatch(payload, offset, length));
    if (commits.applyEntry(index, view, digest, payload, offset, length)) {
      heartbeat.requestTick();
    } else {
      heartbeat.markBusy();
    }
    environment.recordSequence(committed.getLastSequence());
    auditLog.onEntry(index, getAuditDay());
    splits.onEntry(payload, offset, length);
    if (leader != null
        && (wasDeciding != committed.getSites().isDeciding()
            || wasUnforked != committed.getSites().isUnforkedChild())) {
      // No kind of leader appends after such an entry, so the log has no uncommitted one.
      onLeadershipLost();
      startLeaderUnlessSplitIsLost();
    }
    if (index == (committed.isTestCluster() ? 2 : 1)) {
      warnIfSettingsDiffer();
    }
  }

  @Override
  public void restoreSnapshot(long index, long digest, byte[] state) {
    commits.restoreSnapshot(index, digest, state);

    auditLog.onSnapshot(index, getAuditDay());
    warnIfSettingsDiffer();
  }

  @Override
  public void onLeadershipGained(long view) {
    startLeaderUnlessSplitIsLost();
    heartbeat.requestTick();
  }

  private void startLeaderUnlessSplitIsLost() {
    Split lost = splits.findMissingSplit();
    if (lost == null) {
      startLeader();
      return;
    }
    LOG.error(
        "This log lacks the split that created partition {} at sequence number {}, so it decides"
            + " nothing. Promote the standby, or restore all partitions from one backup",
        lost.child(),
        lost.forkSequence());
  }

  private void startLeader() {
    Stamper stamper =
        new Stamper(log, committed, window, monitor.getClusterClock(), settings.maxPayloadBytes());
    if (!committed.getSites().isDeciding()) {
      leader = createLearner(stamper);
      return;
    }
    SessionIntake intake = clients.startIntake(stamper, batching, settings.maxPayloadBytes());
    List<Policy> policies = List.of(replacer.startLeading(log::abdicate));
    leader =
        new Leader(
            settings,
            environment,
            log,
            monitor,
            stamper,
            intake,
            batching,
            policies,
            migration,
            sites,
            dataLoss);
  }

  private LogAppender createLearner(Stamper stamper) {
    boolean isChild = committed.getSites().isUnforkedChild();
    int sourcePartition =
        isChild
            ? committed.getSplits().getPendingPlan().parent()
            : settings.partition().partition();
    EntryCopier copier =
        new EntryCopier(
            environment,
            log,
            monitor,
            stamper,
            feedsByPartition.apply(sourcePartition),
            commits.getLastDigest(),
            () -> {
              commits.raiseEpoch(monitor.getEpoch() + 1);
              heartbeat.requestTick();
            });
    return isChild
        ? new ChildLearner(log, stamper, splits, copier)
        : new Learner(environment, log, monitor, stamper, sites, copier);
  }

  /** A migration and a close that its downtime has delayed still belong to the release's day. */
  private int getAuditDay() {
    return committed.lacksMigratedCheckpoint()
        ? migration.getDayNumber()
        : TradingDays.fromEpochDay(committed.getCalendar().getDays().currentDay());
  }

  private void warnIfSettingsDiffer() {
    PartitionSettings logged = committed.getSettings();
    if (logged != null
        && !committed.getSites().isUnforkedChild()
        && !logged.equals(settings.partition())) {
      LOG.warn("The configured {} has no effect: the log holds {}", settings.partition(), logged);
    }
  }

  @Override
  public void onLeadershipLost() {
    if (leader != null) {
      leader.close();
    }
    sites.discardCommand();
    leader = null;
    clients.stopIntake();
    replacer.stopLeading();
  }

  @Override
  public void handOverLeadership() {
    log.abdicate("an operator restarts the leader");
  }

  @Override
  public NodeStatus getStatus() {
    return new StatusReporter(
            log,
            committed,
            commits,
            emitter,
            heartbeat,
            monitor,
            stallDetector,
            announcer.isAuditRecordDegraded())
        .createStatus();
  }
}

package dev.orderpipe.client;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.RepliesDecoder;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A gateway's session and queues for one partition. */
final class PartitionClient {
  private final SessionStatusDecoder status = new SessionStatusDecoder();

  private final CalendarTracker calendar;
  private final SequencerGroup sequencers;
  private final RetransmissionTimer progress;
  private final GatewayContext context;
  private final int partition;
  private final PartitionLink link;
  private final Transport transport;
  private final ControlSender control;
  private final ResultReporter reporter;
  private final AdmissionControl admission;
  private final Availability availability;
  private final Backlog backlog;
  private final RequestWindow window;
  private final DecisionJournal journal;
  private ReplyReceiver replies;
  private RepairSelector repairs;
  private HolderCheck holderCheck;
  private @Nullable DataLoss dataLoss;
  private SessionAttempt session;
  private RequestSender sender;
  private @Nullable String settingsMismatch;

  private volatile long openOrderLimit;
  private volatile long undatedIdLimit;
  private int leaderMapVersion = -1;
  private long nowNs;

  PartitionClient(GatewayContext context, PartitionLink link, int partition) {
    this.link = link;
    this.context = context;
    Environment environment = context.environment();
    calendar = new CalendarTracker();
    sequencers = context.createSequencerGroup();
    progress = new RetransmissionTimer(context.access().config());
    transport = link.getTransport();
    int principal = context.access().principal();
    control =
        new ControlSender(
            transport, link.isLossReporter(principal), sequencers, environment.getMetrics());
    journal =
        new DecisionJournal(
            link.getSites()::getStandbySequence,
            Math.max(partition + 1, context.router().getMap().getPartitionCount()));
    reporter = new ResultReporter(partition, context.router(), journal);
    OverloadDetector overload = new OverloadDetector(context.settings().maxQueueDelay());
    backlog = new Backlog(context.settings(), overload, context.pool(), reporter);
    window = new RequestWindow(context.pool(), reporter);
    admission = new AdmissionControl(overload, backlog, window, progress, control);
    availability = new Availability(sequencers, progress, backlog, window);
    replies = new ReplyReceiver(window, progress, control, link);
    repairs = new RepairSelector(context.access().config().gatewayCount(), progress, replies);
    holderCheck = new HolderCheck(context, partition);
    this.partition = partition;
    session = context.createSession();
    sender = new RequestSender(context, backlog, window, progress);
    progress.restart(environment.getClock().getMonotonicNs());
    link.setClient(principal, this);
  }

  /** Returns null if the request was queued, and otherwise why it is refused. */
  @Nullable Reason offerRequest(
      Buffer record, long account, int tradingDay, long tag, long submitNs) {
    if (isRefusing()) {
      return Reason.UNAVAILABLE;
    }
    if (sequencers.hasLowDisk() && RequestClasses.needsFreeDisk(record)) {
      return Reason.LOW_DISK;
    }
    if (admission.checkOverload(record, submitNs)) {
      return Reason.OVERLOADED;
    }

    if (!isAwaitingAnswer()) {
      progress.restart(submitNs);
    }
    if (backlog.addRequest(
        record, account, tradingDay, tag, submitNs, progress.getServiceTimeNs())) {
      publishDeadline();
    }
    return null;
  }

  /** Makes this a new child of {@code parent}. See {@link Handover}. */
  void startHandover(PartitionClient parent) {
    backlog.startHandover();
    calendar.inheritCalendar(parent.calendar);
    nowNs = context.environment().getClock().getMonotonicNs();
    if (parent.isAvailable()) {
      availability.expectPromotion(nowNs);
    }
  }

  Backlog getBacklog() {
    return backlog;
  }

  RequestWindow getWindow() {
    return window;
  }

  /** Takes a request of the parent's batch {@code source}. Returns false outside a handover. */
  boolean offerRedirected(RequestBatch source, int index, Buffer records, int offset) {
    return backlog.offerRedirected(source, index, records, offset, progress.getServiceTimeNs());
  }

  void finishHandover() {
    nowNs = context.environment().getClock().getMonotonicNs();
    if (!isAwaitingAnswer()) {
      progress.restart(nowNs);
    }
    backlog.finishHandover();
    publishDeadline();
  }

  void resumeReplies(long nowNs) {
    this.nowNs = nowNs;
    replies.reportConfirmedReplies(nowNs);
    publishDeadline();
    context.messageListener().accept(partition);
  }

  /** Does a bounded amount of the work that is due. */
  void runTimers(long nowNs) {
    this.nowNs = nowNs;
    window.reportTimeouts(nowNs);
    boolean hasOverloadStarted = backlog.isSheddingDue();
    backlog.shedIfDue();
    backlog.refuseExpired(nowNs);
    if (isRefusing()) {
      backlog.refuseAll(Reason.UNAVAILABLE);
    }
    link.beginSending(context.access().principal());
    if (sender.sendDueRequests(session, transport.getOutbox(sequencers.getTarget()), nowNs)) {
      link.recordSentRequests();
    }
    if (hasOverloadStarted) {
      // Without this report, the leader would attribute the overload's delays to a slow machine.
      admission.reportRefusal();
      control.sendProbes(session, /* isPeriodic= */ false, nowNs);
    }
    sendControlMessages();
    publishDeadline();
  }

  /** Ends the coalescing delay, because another session's datagram is about to leave. */
  void sendWaitingRequests(long nowNs) {
    if (!backlog.isEmpty() && session.isOpen() && !isRefusing()) {
      this.nowNs = nowNs;
      link.beginSending(context.access().principal());
      sender.sendAllRequests(session, transport.getOutbox(sequencers.getTarget()), nowNs);
      publishDeadline();
    }
  }

  /** Overdue work counts as due now, so that it queues behind that of the other partitions. */
  private void publishDeadline() {
    context.deadlines().setDeadline(partition, Math.max(nowNs, computeDeadlineNs()));
  }

  private long computeDeadlineNs() {
    if (backlog.isSheddingDue() || (!backlog.isEmpty() && isRefusing())) {
      return 0;
    }
    long deadlineNs = getProbeDeadlineNs();
    if (isAwaitingAnswer()) {
      deadlineNs =
          Math.min(deadlineNs, Math.min(progress.getDeadlineNs(), sender.getNextDeadlineNs()));
      deadlineNs =
          Math.min(deadlineNs, Math.min(window.getNextDeadlineNs(), backlog.getNextDeadlineNs()));
    }
    return deadlineNs;
  }

  void receiveMessage(
      Sender source, MessageType type, Buffer buffer, int offset, int length, long nowNs) {
    this.nowNs = nowNs;
    NodeId node = source.getNode();
    if (node == null) {
      return;
    }
    if (node.role() == Role.REPLY
        && type == MessageType.REPLIES
        && length >= RepliesDecoder.BLOCK_LENGTH) {
      replies.onReplies(session, node, buffer, offset, length, nowNs);
      repairs.recordReplyMessage();
      admission.recordConfirmedSequence(replies.getConfirmedSequence());
    } else if (node.role() == Role.SEQUENCER
        && type == MessageType.SESSION_STATUS
        && length >= SessionStatusDecoder.BLOCK_LENGTH) {
      status.wrap(buffer, offset, length, SessionStatusDecoder.SCHEMA_VERSION);
      if (settingsMismatch == null) {
        settingsMismatch = SettingsCheck.findMismatch(context.access().config(), status);
      }
      if (status.siteMapVersion() != link.getSites().getMap().version()) {
        link.beginSending(context.access().principal());
      }
      if (settingsMismatch == null && link.getSites().checkStatus(node, status, nowNs)) {
        link.checkMapVersion(status.mapVersion(), nowNs);

        onStatus(node.replicaIndex());
      }
    }
    publishDeadline();
    context.messageListener().accept(partition);
  }

  /** Continues at the primary of {@code current}. Only a data loss ends the session. */
  void onMapChanged(SiteMap previous, SiteMap current, long nowNs) {
    availability.setSealed(current.sealedForId() == SiteMap.SEALED_FOR_STANDBY, nowNs);
    if (previous.version() != 0 && previous.timeline().equals(current.timeline())) {
      return;
    }
    this.nowNs = nowNs;
    if (!previous.timeline().equals(current.timeline())) {
      replies.clear(); // Each site counts its own epochs.
      progress.restart(nowNs);
    }
    Optional<Timeline> fork = current.findDivergence(previous);
    if (fork.isPresent()) {
      dataLoss = journal.takeLoss(partition, current.timeline().id(), fork.get().forkSequence());
      forgetTimeline();
    }
    link.beginSending(context.access().principal());
    control.sendProbes(session, /* isPeriodic= */ false, nowNs);
    publishDeadline();
    context.messageListener().accept(partition);
  }

  /** Discards everything that depends on sequence numbers, because the new timeline reuses them. */
  private void forgetTimeline() {
    session = context.createSession();
    sender = new RequestSender(context, backlog, window, progress);
    replies = new ReplyReceiver(window, progress, control, link);
    repairs = new RepairSelector(context.access().config().gatewayCount(), progress, replies);
    holderCheck = new HolderCheck(context, partition);
    calendar.forgetSequence();
    leaderMapVersion = -1;
    window.reportSessionLoss();
  }

  long findLossId(long sequence) {
    return link.getSites().getMap().findLossId(sequence);
  }

  /** Returns this partition's decisions, which {@code parentLoss} has removed with its split. */
  DataLoss takeInheritedLoss(DataLoss parentLoss) {
    return journal.takeLoss(partition, parentLoss.timelineId(), parentLoss.forkSequence());
  }

  /** Returns -1 until an available leader of the current timeline has responded. */
  int getLeaderMapVersion() {
    return leaderMapVersion;
  }

  /** Returns each data loss once. */
  @Nullable DataLoss pollDataLoss() {
    DataLoss polled = dataLoss;
    dataLoss = null;
    return polled;
  }

  boolean isAvailable() {
    return availability.isAvailable(session, nowNs);
  }

  boolean isBacklogged() {
    return backlog.size() >= window.getLimit();
  }

  boolean hasLowDisk() {
    return sequencers.hasLowDisk();
  }

  boolean isKeyRevoked() {
    return transport.isKeyRevoked(context.access().principal());
  }

  boolean isFenced() {
    return session.isLost() || holderCheck.isSuperseded(nowNs);
  }

  boolean hasLostDecisions() {
    return replies.hasLostDecisions();
  }

  @Nullable String getSettingsMismatch() {
    return settingsMismatch;
  }

  HolderCheck getHolderCheck() {
    return holderCheck;
  }

  boolean hasResponded() {
    return sequencers.hasResponded();
  }

  @Nullable TradingCalendar getCalendar() {
    return calendar.getCalendar();
  }

  long getCalendarSequence() {
    return calendar.getCommittedSequence();
  }

  long getOpenOrderLimit() {
    return openOrderLimit;
  }

  long getUndatedIdLimit() {
    return undatedIdLimit;
  }

  int getTradingDay() {
    TradingCalendar current = calendar.getCalendar();
    return current == null ? Request.UNDATED : current.getCurrentDay();
  }

  /** Reports transmitted requests as unknown, and refuses the others with {@code reason}. */
  void close(Reason reason) {
    link.setClient(context.access().principal(), null);
    if (session.isOpen()) {
      link.beginSending(context.access().principal());
      control.sendClose(session);
    }

    window.reportSessionLoss();
    backlog.refuseAll(reason);
  }

  private long getProbeDeadlineNs() {
    return sequencers.getProbeDeadlineNs(control.isLossReportDue());
  }

  private void onStatus(int memberReplicaIndex) {
    boolean couldOpen = canOpenSession();
    boolean wasOpen = session.isOpen();
    sequencers.applyStatus(memberReplicaIndex, status);
    calendar.applyStatus(status);
    if (status.fromLeader() != 0 && status.available() != 0) {
      leaderMapVersion = status.mapVersion();
      settingsMismatch = SettingsCheck.findLostSplit(context.router().getMap(), partition, status);
    }
    replies.checkStatus(status, session, nowNs);
    session.applyStatus(status);

    if (session.isOpening()) {
      holderCheck.applyStatus(status, nowNs);
    }
    if (!couldOpen && canOpenSession()) {
      link.beginSending(context.access().principal());
      control.sendOpen(session, holderCheck.getEpoch());
    }
    if (session.isOpen() && sequencers.isAvailable()) {
      availability.recordPromotion();
    }
    if (session.isOpen() != wasOpen) {
      progress.restart(nowNs);
    }
    if (session.isLost() && session.isOperator()) {
      // An operator's session is never fenced, so it has expired during a pause or an isolation.
      session = context.createSession();
      sender = new RequestSender(context, backlog, window, progress);
      replies.clear();
      window.reportSessionLoss();
    } else if (status.fromLeader() != 0
        && session.matches(status.sessionId(), status.sessionNumber())) {
      if (status.gap() != 0 && !window.isEmpty()) {
        sequencers.recordGap(nowNs - window.getOldestTransmissionNs(), nowNs);
      }
      sender.applyStatus(status, nowNs);
      window
          .getController()
          .setCommitDelayNs(TimeUnit.MICROSECONDS.toNanos(status.commitDelayMicros()));
      openOrderLimit = status.openOrderLimit();
      undatedIdLimit = status.maxUndatedIds();
    }
  }

  /** Without progress, the leader has changed, or requests or replies were lost. */
  private void sendControlMessages() {
    boolean isOverdue = isAwaitingAnswer() && progress.pollExpiry(nowNs);
    link.getSites().requestMapIfDue(isOverdue, nowNs);
    if ((isOverdue && repairs.tryAcquireProbes(sequencers.getLastProbeNs(), nowNs))
        || nowNs >= getProbeDeadlineNs()) {
      control.sendProbes(session, /* isPeriodic= */ !isOverdue && session.isOpen(), nowNs);
    }
    if (isOverdue && !window.isEmpty()) {
      repairWindow();
    } else if (isOverdue && canOpenSession()) {
      control.sendOpen(session, holderCheck.getEpoch());
    }
  }

  private boolean canOpenSession() {
    return session.isOpening()
        && sequencers.hasResponded()
        && holderCheck.permitsOpen(session.getNumber(), nowNs);
  }

  private void repairWindow() {
    if (repairs.shouldProbeTail(nowNs - sender.getLastSendNs())) {
      sender.sendTailProbe(session, transport.getOutbox(sequencers.getTarget()));
    }
    if (repairs.tryAcquireNak(nowNs)) {
      control.sendNakToAll(session, window.getStartNumber());
    }
  }

  private boolean isAwaitingAnswer() {
    return availability.isAwaitingAnswer(session, nowNs);
  }

  private boolean isRefusing() {
    return availability.isRefusing(session, nowNs);
  }
}

package dev.orderpipe.sequencer.session;

import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.state.CalendarState;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.Session;
import dev.orderpipe.control.state.SessionTable;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.LastEndOfDay;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.SessionStatusEncoder;
import dev.orderpipe.protocol.transport.MessageType;
import org.jspecify.annotations.Nullable;

/** Sends {@code SessionStatus}. It shows committed sessions only, which no view change can undo. */
final class StatusSender {
  private final Buffer message = new Buffer(SessionStatusEncoder.BLOCK_LENGTH);
  private final SessionStatusEncoder status = new SessionStatusEncoder().wrap(message, 0);
  private final ReplicatedLog log;
  private final SequencerState committed;
  private final Relay relay;
  private final Clock clock;
  private final CommitDelayMeter commitDelay;
  private boolean available;
  private boolean lowDisk;
  private long clusterTimeMicros = ClusterClock.NO_TIME;

  StatusSender(
      ReplicatedLog log, SequencerState committed, Relay relay, Clock clock, int datagramBytes) {
    status.datagramBytes(datagramBytes);
    this.clock = clock;
    commitDelay = new CommitDelayMeter(clock);
    this.log = log;
    this.committed = committed;
    this.relay = relay;
  }

  /** Returns whether either signal changed. */
  boolean updateSignals(boolean available, boolean lowDisk) {
    boolean changed = available != this.available || lowDisk != this.lowDisk;
    this.available = available;
    this.lowDisk = lowDisk;
    return changed;
  }

  CommitDelayMeter getCommitDelay() {
    return commitDelay;
  }

  void setClusterTime(long agreedMicros) {
    clusterTimeMicros = agreedMicros;
  }

  /** Returns a client's session ID, or {@code NO_SESSION} for an operator that has none yet. */
  int findSessionId(int principal, long nonce) {
    return Sessions.isGateway(principal)
        ? principal
        : committed.getSessions().findOperatorSession(principal, nonce);
  }

  /** {@code leaderSession} supplies the credit, if it is the committed session. */
  void sendStatus(
      ClientRoute route, int sessionId, @Nullable ClientSession leaderSession, boolean gap) {
    Session session = committed.getSessions().getSession(sessionId);
    encodePartition();
    status
        .gap(Flags.encode(gap))
        .sessionId(sessionId)
        .committedSequence(committed.getLastSequence())
        .committedRequestNumber(committed.getSessions().getNextRequestNumber(sessionId))
        .sessionNumber(
            sessionId == SessionTable.NO_SESSION ? committed.getLastSequence() : session.number())
        .gatewayEpoch(session.gatewayEpoch())
        .nonce(session.isOpen() ? session.nonce() : 0);
    if (leaderSession != null && leaderSession.getNumber() == session.number()) {
      RequestQueue queue = leaderSession.getQueue();
      status.nextRequestNumber(queue.getNextRequestNumber()).requestLimit(queue.getRequestLimit());
      leaderSession.encodeHolder(status, clock.getMonotonicNs());
    } else {
      status.nextRequestNumber(0).requestLimit(0).holderMessageCount(0).holderPort(0);
      status.holderAgeNanos(ClientSession.UNKNOWN_AGE);
    }
    relay.sendToClient(route, MessageType.SESSION_STATUS, message, 0, message.capacity());
  }

  private void encodeCalendar(CalendarState calendar) {
    LastEndOfDay endOfDay = calendar.getLastEndOfDay();
    status
        .currentDay(calendar.getDays().currentDay())
        .latestDay(calendar.getDays().latestDay())
        .daySequence(calendar.getDaySequence())
        .endOfDayNumber(endOfDay.number())
        .endOfDayDay(endOfDay.epochDay())
        .endOfDaySequence(endOfDay.sequence())
        .endOfDayMicros(endOfDay.timestampMicros())
        .clusterTimeMicros(clusterTimeMicros);
    for (int index = 0; index < BoundaryTable.MAX_RANGE_COUNT; index++) {
      status.boundaries(index, calendar.getBoundaries().getWord(index));
    }
  }

  private void encodePartition() {
    PartitionSettings settings = committed.getSettings();
    encodeCalendar(committed.getCalendar());
    status
        .view(committed.getSites().toClientView(log.getView()))
        .siteMapVersion(committed.getSites().getMap().version())
        .mapVersion(committed.getSplits().getMapVersion())
        .commitDelayMicros(commitDelay.getDelayMicros())
        .leaderReplicaIndex((byte) log.getLeaderReplicaIndex())
        .fromLeader(Flags.encode(log.isLeader()))
        .available(Flags.encode(available))
        .lowDisk(Flags.encode(lowDisk))
        .partitionCount(settings == null ? 0 : settings.partitionCount())
        .testCluster(Flags.encode(committed.isTestCluster()))
        .accountCount(settings == null ? 0 : settings.accountCount())
        .maxUndatedIds(committed.getMaxUndatedIds())
        .openOrderLimit(committed.getOpenOrderLimit().maxOpenOrders());
  }
}

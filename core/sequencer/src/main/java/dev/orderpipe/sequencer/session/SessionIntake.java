package dev.orderpipe.sequencer.session;

import dev.orderpipe.control.health.ClusterClock;
import dev.orderpipe.control.state.ControlRecord.SessionClosed;
import dev.orderpipe.control.state.ControlRecord.SessionOpened;
import dev.orderpipe.control.state.Session;
import dev.orderpipe.control.state.SessionTable;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.control.RequestsDecoder;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.sequencer.session.SessionChanges.OpenRequest;
import dev.orderpipe.sequencer.stream.BatchController;
import dev.orderpipe.sequencer.stream.Stamper;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader's sessions and their queues, for one view. A session is here exactly while it is open
 * in the speculative state, so a fenced session's requests never follow the record that fenced it.
 */
public final class SessionIntake {
  /** After a view change 20 gateways send this much at once, which must fit the socket buffer. */
  private static final int GATEWAY_CREDIT = 2048;

  private static final int OPERATOR_CREDIT = 256;

  private final @Nullable ClientSession[] sessions = new ClientSession[Sessions.COUNT];
  private final SessionChanges changes = new SessionChanges();
  private final OperatorNames operatorNames = new OperatorNames();
  private final BatchController batching;
  private final Stamper stamper;
  private final SessionTable table;
  private final StatusSender statusSender;
  private final Transport transport;
  private final Clock clock;
  private final FairBatcher batcher;
  private final PrefetchGates gates;

  /** The last table for whose revocations the closes were queued. */
  private KeyTable enforcedKeys = KeyTable.INITIAL;

  SessionIntake(
      Stamper stamper,
      BatchController batching,
      StatusSender statusSender,
      Transport transport,
      Clock clock,
      int maxPayloadBytes) {
    this.stamper = stamper;
    this.batching = batching;
    this.statusSender = statusSender;
    this.transport = transport;
    this.clock = clock;
    table = stamper.getState().getSessions();
    batcher = new FairBatcher(maxPayloadBytes, this::announceCredit);
    gates = new PrefetchGates(sessions, batcher, transport);
    for (int id = 0; id < Sessions.COUNT; id++) {
      InetSocketAddress address = table.getSession(id).address();
      if (address != null) {
        ClientRoute route = new ClientRoute().set(Sessions.getPrincipal(id), address, null);
        route.setKeyIssue(stamper.getState().getKeys().getIssue(route.getPrincipal()));
        addSession(id, route, computeAgeNs(table.getSession(id)));
      }
    }
  }

  void onProbe(ClientRoute route, int sessionId, long nonce) {
    ClientSession session = sessions[sessionId];
    if (session != null && table.getSession(sessionId).nonce() == nonce) {
      session.recordMessage(clock.getMonotonicNs());
    }
    sendStatus(route, sessionId);
  }

  void onOpenSession(ClientRoute route, long expectedNumber, long gatewayEpoch, long nonce) {
    if (table.selectSessionToOpen(route.getPrincipal(), expectedNumber, nonce)
        == SessionTable.NO_SESSION) {
      sendStatus(route, statusSender.findSessionId(route.getPrincipal(), nonce));
    } else {
      changes.addOpen(route, expectedNumber, gatewayEpoch, nonce);
    }
  }

  void onCloseSession(int sessionId, long sessionNumber) {
    ClientSession session = findSession(sessionId, sessionNumber);
    if (session != null) {
      changes.addClose(session);
    }
  }

  /** Queues the {@code recordBytes} of records that follow the fields of {@code requests}. */
  IntakeResult onRequests(ClientRoute route, RequestsDecoder requests, int recordBytes) {
    ClientSession session = findSession(requests.sessionId(), requests.sessionNumber());
    if (session == null) {
      sendStatus(route, requests.sessionId());
      return IntakeResult.FENCED;
    }
    long nowNs = clock.getMonotonicNs();
    session.recordMessage(nowNs);
    RequestQueue queue = session.getQueue();
    boolean wasEmpty = queue.isEmpty();
    IntakeResult result = offerRequests(queue, requests, recordBytes);
    if (result == IntakeResult.ACCEPTED) {
      session.getRoute().copyFrom(route);
      if (queue.getReleasedNumber() == RequestQueue.NOT_HELD) {
        admitRequests(queue, wasEmpty, recordBytes, nowNs);
      }
    } else if (result == IntakeResult.GAP && session.tryReportGap(nowNs)) {
      statusSender.sendStatus(route, session.getId(), session, /* gap= */ true);
    }
    return result;
  }

  private IntakeResult offerRequests(
      RequestQueue queue, RequestsDecoder requests, int recordBytes) {
    long firstNumber = requests.firstRequestNumber();
    long oldestUnanswered = requests.oldestUnanswered();
    if (Sessions.isGateway(queue.getSessionId())) {
      return queue.offerRequests(
          firstNumber, oldestUnanswered, requests.buffer(), requests.limit(), recordBytes);
    }
    if (!operatorNames.rewriteRecords(
        stamper.getState().getKeys(),
        Sessions.getPrincipal(queue.getSessionId()),
        requests.buffer(),
        requests.limit(),
        recordBytes)) {
      return IntakeResult.MALFORMED;
    }
    if (operatorNames.hasKeyChange()) {
      queue.endBatchAfterEachRun();
    }
    return queue.offerRequests(
        firstNumber, oldestUnanswered, operatorNames.getRecords(), 0, operatorNames.getLength());
  }

  /** Returns whether the log, with its uncommitted entries, has revoked the key of a message. */
  boolean isRevoked(ClientRoute route) {
    return stamper.getState().getKeys().isRevoked(route.getPrincipal(), route.getKeyIssue());
  }

  private void admitRequests(RequestQueue queue, boolean wasEmpty, int recordBytes, long nowNs) {
    gates.recordUnheldRequests(nowNs);
    batching.recordRequests(
        queue.getSessionId(), recordBytes, queue.hasRequestsInPipeline(), nowNs);
    if (queue.isLowOnCredit()) {
      batching.completeRound();
    }
    if (wasEmpty) {
      batcher.addQueue(queue);
    }
  }

  public PrefetchGates getPrefetchGates() {
    return gates;
  }

  /** Delays a retirement while a gateway with an old key may only be cut off or paused. */
  public void recordOutdatedKeys() {
    KeyTable keys = stamper.getState().getKeys();
    if (keys.getActiveGeneration() > keys.getOldestGeneration()) {
      long nowNs = clock.getMonotonicNs();
      for (int id = 1; id < Sessions.FIRST_OPERATOR; id++) {
        ClientSession session = sessions[id];
        if (session != null && session.mayBeRunning(nowNs)) {
          transport.recordKeyIfOutdated(id, nowNs);
        }
      }
    }
  }

  /** Queues the close of every operator session whose client is gone. */
  public void expireSessions() {
    long nowNs = clock.getMonotonicNs();
    for (int id = Sessions.FIRST_OPERATOR; id < Sessions.COUNT; id++) {
      ClientSession session = sessions[id];
      if (session != null && session.isExpired(nowNs)) {
        changes.addClose(session);
      }
    }
  }

  public boolean hasRequests() {
    return batcher.hasRequests();
  }

  /** Stamps one close, one open or one batch of requests. Returns false if nothing waits. */
  public boolean stampNextBatch() {
    // Closes precede opens, so a queued close never refers to a session that was fenced meanwhile.
    closeRevokedSessions();
    return stampClose() || stampOpen() || stampRequests();
  }

  /** A revocation ends its batch, so none of these sessions' requests follows it in the log. */
  @SuppressWarnings("ReferenceEquality") // The state keeps its table until a change.
  private void closeRevokedSessions() {
    KeyTable keys = stamper.getState().getKeys();
    if (keys != enforcedKeys) {
      enforcedKeys = keys;
      for (ClientSession session : sessions) {
        if (session != null && isRevoked(session.getRoute())) {
          changes.addClose(session);
        }
      }
    }
  }

  private boolean stampClose() {
    ClientSession session = changes.pollClose();
    if (session == null) {
      return false;
    }
    stamper.stampRecord(new SessionClosed(session.getId()));
    removeSession(session.getId());
    return true;
  }

  private boolean stampOpen() {
    for (OpenRequest open = changes.pollOpen(); open != null; open = changes.pollOpen()) {
      ClientRoute route = open.route();
      int id = table.selectSessionToOpen(route.getPrincipal(), open.expectedNumber(), open.nonce());
      if (id != SessionTable.NO_SESSION && !isRevoked(route)) {
        long sequence = stamper.getState().getLastSequence() + 1;
        stamper.stampRecord(
            new SessionOpened(id, sequence, open.gatewayEpoch(), open.nonce(), route.getAddress()));
        removeSession(id);
        addSession(id, route, /* ageNs= */ 0);
        return true;
      }
    }
    return false;
  }

  private boolean stampRequests() {
    if (!batcher.hasRequests()) {
      return false;
    }
    batcher.fillBatch(stamper.beginBatch(), stamper.getPreferredPayloadBytes());
    stamper.endBatch();
    statusSender.getCommitDelay().recordStamp(stamper.getState().getLastSequence());
    return true;
  }

  /** Sends an unsolicited status to the session's client, if the session is open. */
  void notifyClient(int sessionId) {
    ClientSession session = sessions[sessionId];
    if (session != null) {
      sendStatus(session.getRoute(), sessionId);
    }
  }

  private void announceCredit(int sessionId) {
    ClientSession session = sessions[sessionId];
    if (session != null && session.tryAnnounceCredit()) {
      sendStatus(session.getRoute(), sessionId);
    }
  }

  private void sendStatus(ClientRoute route, int sessionId) {
    statusSender.sendStatus(route, sessionId, sessions[sessionId], /* gap= */ false);
  }

  private @Nullable ClientSession findSession(int sessionId, long sessionNumber) {
    ClientSession session = sessions[sessionId];
    return session != null && session.getNumber() == sessionNumber ? session : null;
  }

  /** An opening in the future shows that the cluster's clock was set back. */
  private long computeAgeNs(Session session) {
    long ageMicros = stamper.getTimestampMicros() - session.openMicros();
    return session.openMicros() == Session.UNKNOWN_TIME
            || ageMicros < -ClusterClock.TOLERANCE_MICROS
        ? ClientSession.UNKNOWN_AGE
        : TimeUnit.MICROSECONDS.toNanos(Math.max(0, ageMicros));
  }

  private void addSession(int id, ClientRoute route, long ageNs) {
    int credit = Sessions.isGateway(id) ? GATEWAY_CREDIT : OPERATOR_CREDIT;
    RequestQueue queue = new RequestQueue(id, table.getNextRequestNumber(id), credit);
    sessions[id] =
        new ClientSession(
            table.getSession(id).number(), queue, route, ageNs, clock.getMonotonicNs());
  }

  private void removeSession(int id) {
    ClientSession session = sessions[id];
    if (session != null) {
      batcher.removeQueue(session.getQueue());
      gates.removeSession(id);
      sessions[id] = null;
    }
  }
}

package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The FIX 4.4 session rules after the logon. A session lives and ends with its connection, and its
 * client is the one whose password that connection presented: no later field can change it.
 */
final class Session {
  private static final int MAX_SEQUENCE_GAP = 16_384;
  private static final long NO_LOGOUT = -1;
  private static final long LIMIT_REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);
  private static final long LOGOUT_GAP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long CLIENT_RELOAD_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** A pause of this process does not count towards {@link #CLIENT_RELOAD_TIMEOUT_NS}. */
  private static final long MAX_TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final GapQueue gapQueue = new GapQueue();
  private final SessionContext context;
  private final SessionOutput output;
  private final PendingRequests requests;
  private final HeartbeatTimer heartbeats;
  private final long heartbeatSeconds;
  private Client client;
  private long clientExpiryNs;
  private long reloadWaitNs;
  private long lastReloadCheckNs;
  private long expectedNumber = 2;
  private long resendDeadlineNs;
  private long logoutNumber = NO_LOGOUT;
  private long logoutDeadlineNs;
  private boolean isLoggingOut;
  private boolean wasPaused;
  private boolean hasReachedQuota;
  private long nextLimitReportNs = Long.MIN_VALUE;

  Session(
      SessionContext context,
      SessionOutput output,
      Client client,
      long heartbeatSeconds) {
    this.context = context;
    this.output = output;
    this.client = client;
    this.heartbeatSeconds = heartbeatSeconds;
    requests = new PendingRequests(context, this::resumeIfPossible);
    lastReloadCheckNs = context.clock.getMonotonicNs();
    heartbeats = new HeartbeatTimer(output, heartbeatSeconds, context.clock.getMonotonicNs());
  }

  boolean isReading() {
    return !isLoggingOut && hasCapacity();
  }

  /** The end of the input may follow a Logout, and must not close before the last report. */
  boolean tryEndInput() {
    isLoggingOut = logoutNumber != NO_LOGOUT;
    if (isLoggingOut) {
      confirmLogoutIfAnswered();
    }
    return isLoggingOut;
  }

  private boolean hasCapacity() {
    boolean requiresPause = requests.requiresPause();
    hasReachedQuota |= requiresPause;
    boolean hasCapacity =
        !requiresPause && context.clock.getMonotonicNs() < context.getClientsExpiryNs();
    wasPaused |= !hasCapacity;
    return hasCapacity;
  }

  /** Returns the next message in sequence, if it arrived behind a gap that is now filled. */
  @Nullable ByteBuffer pollQueuedMessage() {
    return gapQueue.pollMessage(expectedNumber);
  }

  void checkTimers() {
    long nowNs = context.clock.getMonotonicNs();
    if (!hasCapacity()) {
      logoutDeadlineNs = nowNs + LOGOUT_GAP_TIMEOUT_NS;
    }
    isLoggingOut |= logoutNumber != NO_LOGOUT && nowNs >= logoutDeadlineNs;
    if (isLoggingOut) {
      confirmLogoutIfAnswered();
    }
    // No report announces the start of an outage.
    resumeIfPossible();
    reportQuota(nowNs);
    if (isLoggingOut || !hasCapacity()) {
      // The client's messages are not being read, so it cannot be blamed for silence.
      heartbeats.recordActivity(nowNs);
    }
    heartbeats.checkDeadlines(nowNs);
    updateClient();
    checkReloadTimeout(nowNs);
  }

  private void resumeIfPossible() {
    if (wasPaused && hasCapacity()) {
      wasPaused = false;
      output.resumeInput();
    }
  }

  private void reportQuota(long nowNs) {
    boolean hasRefused = requests.pollRefusal();
    if ((hasRefused || hasReachedQuota) && nowNs >= nextLimitReportNs) {
      nextLimitReportNs = nowNs + LIMIT_REPORT_INTERVAL_NS;
      output.reportLimit(
          "overloaded: too many unanswered requests; "
              + (hasRefused ? "refusing more" : "input paused"));
    }
    hasReachedQuota = false;
  }

  /** Heartbeats of a session that reads no input would keep its client from failing over. */
  private void checkReloadTimeout(long nowNs) {
    long elapsedNs = Math.min(nowNs - lastReloadCheckNs, MAX_TIMER_INTERVAL_NS);
    lastReloadCheckNs = nowNs;
    reloadWaitNs = nowNs < context.getClientsExpiryNs() ? 0 : reloadWaitNs + elapsedNs;
    if (reloadWaitNs >= CLIENT_RELOAD_TIMEOUT_NS && requests.isEmpty()) {
      output.logOut(
          "this gateway cannot read its clients/ directory in time; resend through another"
              + " gateway");
    }
  }

  private void updateClient() {
    clientExpiryNs = context.getClientsExpiryNs();
    context
        .clients
        .findLatestVersion(client)
        .ifPresentOrElse(
            latest -> client = latest,
            () -> output.logOut("this client's password has been revoked"));
  }

  /**
   * Handles the message that was read from {@code start} to the position of {@code input}.
   *
   * @throws FieldException if it has no valid sequence number, which ends the session
   */
  void onMessage(InboundMessage message, ByteBuffer input, int start) {
    heartbeats.recordActivity(context.clock.getMonotonicNs());
    if (isLoggingOut) {
      return;
    }
    long number = message.getUnsignedLong(FIX44Tags.MsgSeqNum);
    try {
      checkHeader(message);
      char type = message.getType();
      if (type == FIX44MsgTypes.Logout) {
        handleLogout(message, number, input, start);
      } else if (type == FIX44MsgTypes.Logon) {
        restartSequences(message, number);
      } else if (type == FIX44MsgTypes.SequenceReset && !message.getFlag(FIX44Tags.GapFillFlag)) {
        advanceSequence(message);
      } else if (number == expectedNumber) {
        expectedNumber++;
        handleInSequence(message);
      } else if (number > expectedNumber) {
        handleGap(message, number, input, start);
      } else if (!message.getFlag(FIX44Tags.PossDupFlag)) {
        output.logOut("MsgSeqNum too low, expecting " + expectedNumber + " but received " + number);
      }
    } catch (FieldException e) {
      rejectMessage(message, number, e);
    }
    if (logoutNumber != NO_LOGOUT && expectedNumber >= logoutNumber) {
      isLoggingOut = true;
      confirmLogoutIfAnswered();
    }
  }

  /** A Logout behind a gap takes effect once the messages before it have arrived. */
  private void handleLogout(InboundMessage logout, long number, ByteBuffer input, int start) {
    logoutNumber = number;
    logoutDeadlineNs = context.clock.getMonotonicNs() + LOGOUT_GAP_TIMEOUT_NS;
    if (number > expectedNumber) {
      handleGap(logout, number, input, start);
    }
  }

  /** The request timeout bounds the wait for the reports. */
  private void confirmLogoutIfAnswered() {
    if (requests.isEmpty()) {
      output.logOut(
          expectedNumber >= logoutNumber
              ? "the client has logged out"
              : "the client has logged out without resending MsgSeqNum(34) "
                  + expectedNumber
                  + "; all later messages were ignored");
    }
  }

  private void checkHeader(InboundMessage message) {
    checkCompId(message, FIX44Tags.SenderCompID, client.name());
    checkCompId(message, FIX44Tags.TargetCompID, SessionContext.GATEWAY_COMP_ID);
    context.checkSendingTime(message);
    if (message.getFlag(FIX44Tags.PossDupFlag)
        && message.getType() != FIX44MsgTypes.SequenceReset
        && message.getEpochMillis(FIX44Tags.OrigSendingTime)
            > message.getEpochMillis(FIX44Tags.SendingTime)) {
      throw new FieldException(
          FIX44Tags.OrigSendingTime,
          SessionRejectReasonValues.SendingTimeAccuracyProblem,
          "is later than SendingTime(52)");
    }
  }

  private static void checkCompId(InboundMessage message, int tag, String expected) {
    if (!message.getValue(tag).contentEquals(expected)) {
      throw new FieldException(tag, SessionRejectReasonValues.CompIDProblem, "must be " + expected);
    }
  }

  private void handleInSequence(InboundMessage message) {
    switch (message.getType()) {
      case FIX44MsgTypes.Heartbeat, FIX44MsgTypes.Reject -> {}
      case FIX44MsgTypes.TestRequest -> output.sendHeartbeat(message.getValue(FIX44Tags.TestReqID));
      case FIX44MsgTypes.ResendRequest -> output.sendGapFill(message);
      case FIX44MsgTypes.SequenceReset -> advanceSequence(message);
      default -> handleRequest(message);
    }
  }

  private void handleRequest(InboundMessage message) {
    if (clientExpiryNs != context.getClientsExpiryNs()) {
      updateClient();
    }
    if (output.isClosed()) {
      return;
    }
    PendingRequest request = requests.addRequest(message, expectedNumber - 1);
    try {
      context.application.onMessage(message, client, request, output);
    } catch (FieldException e) {
      request.finish();
      throw e;
    }
  }

  private void handleGap(InboundMessage message, long number, ByteBuffer input, int start) {
    if (number - expectedNumber > MAX_SEQUENCE_GAP) {
      output.logOut("MsgSeqNum(34) is over " + MAX_SEQUENCE_GAP + " ahead of the expected one");
      return;
    }
    boolean isNewGap = gapQueue.isEmpty();
    if (message.getType() == FIX44MsgTypes.ResendRequest) {
      // Answered at once, or both sides could wait for the other to fill its gap.
      output.sendGapFill(message);
    } else {
      gapQueue.addMessage(number, input, start);
    }
    long nowNs = context.clock.getMonotonicNs();
    if (isNewGap || nowNs >= resendDeadlineNs) {
      resendDeadlineNs = nowNs + TimeUnit.SECONDS.toNanos(heartbeatSeconds);
      output.sendResendRequest(expectedNumber);
    }
  }

  private void advanceSequence(InboundMessage sequenceReset) {
    long newNumber = sequenceReset.getUnsignedLong(FIX44Tags.NewSeqNo);
    if (newNumber < expectedNumber) {
      throw FieldException.forIncorrectValue(FIX44Tags.NewSeqNo, "at least " + expectedNumber);
    }
    expectedNumber = newNumber;
  }

  private void restartSequences(InboundMessage logon, long number) {
    if (number == 1 && logon.getFlag(FIX44Tags.ResetSeqNumFlag)) {
      expectedNumber = 2;
      gapQueue.clear();
      logoutNumber = NO_LOGOUT;
      output.sendLogon(heartbeatSeconds, /* confirmsReset= */ true);
    } else {
      output.logOut("a further Logon must have MsgSeqNum(34)=1 and ResetSeqNumFlag(141)=Y");
    }
  }

  private void rejectMessage(InboundMessage message, long number, FieldException error) {
    if (number == expectedNumber && message.getType() != FIX44MsgTypes.SequenceReset) {
      expectedNumber++;
    }
    output.sendReject(message, number, error);
    if (error.endsSession()) {
      output.logOut(error.getMessage());
    }
  }
}

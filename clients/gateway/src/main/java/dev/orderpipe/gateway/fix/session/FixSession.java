package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.FixVersion;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The FIX session rules for the input of one connection, after its logon. Its client is the one
 * whose password that connection presented: no later field can change it.
 */
final class FixSession {
  private static final long NO_LOGOUT = -1;
  private static final long LOGOUT_GAP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long OVERLOAD_REPORT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);
  private static final long CLIENT_RELOAD_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** A pause of this process counts this much towards {@link #CLIENT_RELOAD_TIMEOUT_NS}. */
  private static final long MAX_TIMER_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final SessionContext context;
  private final SessionState state;
  private final SessionOutput output;
  private final Transmitter transmitter;
  private final GapQueue gapQueue;
  private final HeartbeatTimer heartbeats;
  private final long heartbeatSeconds;
  private Client client;
  private long clientChangeCount = -1;
  private long reloadWaitNs;
  private long lastReloadCheckNs;

  /** The number of the message that caused the last ResendRequest. */
  private long gapEndNumber;

  /** The client has first sent all lower numbers before this connection. */
  private long logonNumber;

  private long resendDeadlineNs;
  private long logoutNumber = NO_LOGOUT;
  private long logoutDeadlineNs;
  private long nextOverloadReportNs = Long.MIN_VALUE;
  private boolean isLoggingOut;
  private boolean wasPaused;
  private boolean hasReachedQuota;

  FixSession(
      SessionContext context,
      SessionState state,
      Transmitter transmitter,
      Client client,
      long heartbeatSeconds) {
    this.context = context;
    this.state = state;
    this.transmitter = transmitter;
    this.client = client;
    this.heartbeatSeconds = heartbeatSeconds;
    output = state.output;
    gapQueue = new GapQueue(context.gapBudget);
    lastReloadCheckNs = context.nowNs;
    heartbeats = new HeartbeatTimer(output, transmitter, heartbeatSeconds, context.nowNs);
  }

  static String describeLowNumber(SessionState state, long number) {
    return "MsgSeqNum too low, expecting " + state.getExpectedNumber() + " but received " + number;
  }

  FixVersion getVersion() {
    return output.addressing.getVersion();
  }

  /** {@code number} is at least the expected one. */
  void onLogon(long number) {
    logonNumber = number;
    if (number == state.getExpectedNumber()) {
      state.setExpectedNumber(number + 1);
    } else {
      requestResend(number);
    }
  }

  void onDisconnect() {
    gapQueue.clear();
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

  /** Returns the next message in sequence, if it arrived behind a gap that is now filled. */
  @Nullable ByteBuffer pollQueuedMessage() {
    return gapQueue.pollMessage(state.getExpectedNumber());
  }

  void checkTimers() {
    long nowNs = context.nowNs;
    boolean hasCapacity = hasCapacity();
    if (!hasCapacity) {
      logoutDeadlineNs = nowNs + LOGOUT_GAP_TIMEOUT_NS;
    } else if (wasPaused) {
      // Nothing else announces the start of an outage, or the end of a slow reload.
      wasPaused = false;
      transmitter.resumeInput();
    }
    isLoggingOut |= logoutNumber != NO_LOGOUT && nowNs >= logoutDeadlineNs;
    if (isLoggingOut) {
      confirmLogoutIfAnswered();
    }
    if (isLoggingOut || !hasCapacity) {
      // The client's messages are not being read, so it cannot be blamed for silence.
      heartbeats.recordActivity(nowNs);
    }
    updateClient();
    checkReloadTimeout(nowNs);
    if (!transmitter.isClosed()) {
      reportOverload(nowNs);
      heartbeats.checkDeadlines(nowNs);
    }
  }

  /**
   * Handles the message that was read from {@code start} to the position of {@code input}.
   *
   * @throws FieldException if it has no valid sequence number, which ends the session
   */
  void onMessage(InboundMessage message, ByteBuffer input, int start) {
    heartbeats.recordActivity(context.nowNs);
    long number = message.getUnsignedLong(FIX44Tags.MsgSeqNum);
    try {
      checkHeader(message);
      char type = message.getType();
      if (type == FIX44MsgTypes.Logout) {
        handleLogout(message, number, input, start);
      } else if (type == FIX44MsgTypes.Logon) {
        restartSequences(message, number);
      } else if (type == FIX44MsgTypes.SequenceReset && !message.getFlag(FIX44Tags.GapFillFlag)) {
        advanceSequence(message, state.getExpectedNumber());
      } else if (number == state.getExpectedNumber()) {
        handleInSequence(message, number);
      } else if (number > state.getExpectedNumber()) {
        handleGap(message, number, input, start);
      } else if (!message.getFlag(FIX44Tags.PossDupFlag)) {
        transmitter.logOut(describeLowNumber(state, number));
      }
    } catch (FieldException e) {
      rejectMessage(message, number, e);
    }
    if (logoutNumber != NO_LOGOUT && state.getExpectedNumber() >= logoutNumber) {
      isLoggingOut = true;
      confirmLogoutIfAnswered();
    }
  }

  private boolean hasCapacity() {
    if (state.share.requiresPause()) {
      state.awaitsQuota = true;
      hasReachedQuota |= state.share.isExhausted();
    } else if (context.clients.isCurrent(context.nowNs)) {
      return true;
    }
    wasPaused = true;
    return false;
  }

  private void reportOverload(long nowNs) {
    if ((state.hasRefused || hasReachedQuota) && nowNs >= nextOverloadReportNs) {
      nextOverloadReportNs = nowNs + OVERLOAD_REPORT_INTERVAL_NS;
      transmitter.reportOverload(
          "overloaded: too many unanswered requests; "
              + (state.hasRefused ? "refusing more" : "input paused"));
    }
    state.hasRefused = false;
    hasReachedQuota = false;
  }

  /** Heartbeats of a session that reads no input would keep its client from failing over. */
  private void checkReloadTimeout(long nowNs) {
    long elapsedNs = Math.min(nowNs - lastReloadCheckNs, MAX_TIMER_INTERVAL_NS);
    lastReloadCheckNs = nowNs;
    reloadWaitNs = context.clients.isCurrent(nowNs) ? 0 : reloadWaitNs + elapsedNs;
    if (reloadWaitNs >= CLIENT_RELOAD_TIMEOUT_NS && !state.hasPendingRequests()) {
      transmitter.logOut(
          "this gateway cannot read its clients/ directory in time; resend through another"
              + " gateway");
    }
  }

  private void updateClient() {
    ClientRegistry registry = context.clients.getRegistry();
    long changeCount = registry.getChangeCount();
    if (changeCount != clientChangeCount) {
      clientChangeCount = changeCount;
      registry
          .findLatestVersion(client)
          .ifPresentOrElse(
              this::setClient, () -> transmitter.logOut("this client's password has been revoked"));
    }
  }

  private void setClient(Client latest) {
    if (!latest.equals(client)) {
      client = latest;
      context.application.onClientChange(latest);
    }
  }

  /** A Logout behind a gap takes effect once the messages before it have arrived. */
  private void handleLogout(InboundMessage logout, long number, ByteBuffer input, int start) {
    logoutNumber = number;
    logoutDeadlineNs = context.nowNs + LOGOUT_GAP_TIMEOUT_NS;
    if (number > state.getExpectedNumber()) {
      handleGap(logout, number, input, start);
    }
  }

  /** The request timeout bounds the wait for the reports. */
  private void confirmLogoutIfAnswered() {
    if (state.getExpectedNumber() == logoutNumber) {
      state.setExpectedNumber(logoutNumber + 1);
    }
    if (!state.hasPendingRequests()) {
      transmitter.logOut(
          state.getExpectedNumber() > logoutNumber
              ? "the client has logged out"
              : "the client has logged out without resending MsgSeqNum(34) "
                  + state.getExpectedNumber()
                  + "; all later messages were ignored");
    }
  }

  private void checkHeader(InboundMessage message) {
    checkCompId(message, FIX44Tags.SenderCompID, state.clientName);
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

  private void handleInSequence(InboundMessage message, long number) {
    switch (message.getType()) {
      case FIX44MsgTypes.Heartbeat, FIX44MsgTypes.Reject -> {}
      case FIX44MsgTypes.TestRequest -> output.sendHeartbeat(message.getValue(FIX44Tags.TestReqID));
      case FIX44MsgTypes.ResendRequest -> transmitter.startResend(message);
      case FIX44MsgTypes.SequenceReset -> {
        state.setExpectedNumber(number + 1);
        advanceSequence(message, number + 1);
        return;
      }
      default -> {
        updateClient();
        if (transmitter.isClosed()) {
          return;
        }
        handleRequest(message);
      }
    }
    state.setExpectedNumber(number + 1);
  }

  private void handleRequest(InboundMessage message) {
    if (message.getType() == FIX44MsgTypes.OrderMassCancelRequest
        && message.getVersion() == FixVersion.FIX_4_2) {
      throw new FieldException(
          FIX44Tags.MsgType, SessionRejectReasonValues.InvalidMsgType, "q is not in FIX 4.2");
    }
    PendingRequest request = state.addRequest(message);
    request.precedesLogon = state.getExpectedNumber() < logonNumber;
    try {
      context.application.onMessage(message, client, request, output);
    } catch (RuntimeException e) {
      if (request.owner != null) {
        request.finish();
      }
      throw e;
    }
  }

  private void handleGap(InboundMessage message, long number, ByteBuffer input, int start) {
    if (message.getType() == FIX44MsgTypes.ResendRequest) {
      // Answered at once, or both sides could wait for the other to fill its gap.
      transmitter.startResend(message);
    } else {
      gapQueue.addMessage(number, input, start);
    }
    if (state.getExpectedNumber() > gapEndNumber || context.nowNs >= resendDeadlineNs) {
      requestResend(number);
    }
  }

  private void requestResend(long receivedNumber) {
    gapEndNumber = receivedNumber;
    resendDeadlineNs = context.nowNs + TimeUnit.SECONDS.toNanos(heartbeatSeconds);
    output.sendResendRequest(state.getExpectedNumber());
  }

  private void advanceSequence(InboundMessage sequenceReset, long minNumber) {
    long newNumber = sequenceReset.getUnsignedLong(FIX44Tags.NewSeqNo);
    if (newNumber < minNumber) {
      throw FieldException.forIncorrectValue(FIX44Tags.NewSeqNo, "at least " + minNumber);
    }
    state.setExpectedNumber(newNumber);
  }

  private void restartSequences(InboundMessage logon, long number) {
    if (number != 1 || !logon.getFlag(FIX44Tags.ResetSeqNumFlag)) {
      transmitter.logOut("a further Logon must have MsgSeqNum(34)=1 and ResetSeqNumFlag(141)=Y");
    } else if (transmitter.hasUnsentMessages()) {
      transmitter.logOut("a reset would discard messages that the client has not read");
    } else {
      gapQueue.clear();
      gapEndNumber = 0;
      logonNumber = 0;
      logoutNumber = NO_LOGOUT;
      transmitter.resetStore();
      state.restartInboundSequence();
      output.sendLogon(heartbeatSeconds, /* confirmsReset= */ true);
    }
  }

  private void rejectMessage(InboundMessage message, long number, FieldException error) {
    output.sendReject(message, number, error);
    context.application.onRejectedMessage(message, client, error);
    if (number == state.getExpectedNumber() && message.getType() != FIX44MsgTypes.SequenceReset) {
      state.setExpectedNumber(number + 1);
    }
    if (error.endsSession()) {
      transmitter.logOut(error.getMessage());
    }
  }
}

package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.net.OutputBuffer;
import dev.orderpipe.gateway.net.Protocol;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Numbers and sends the messages of one connection. Once closed it discards them, so a late report
 * never reaches the client's next connection.
 */
public final class SessionOutput {
  /** A client with more unread bytes, about 80,000 reports, is disconnected. */
  private static final int MAX_UNSENT_BYTES = 16 << 20;

  private static final Duration SESSION_DRAIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration LOGON_DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private final SessionContext context;
  private final Protocol.Peer peer;
  private String targetCompId = "UNKNOWN";
  private SessionLog log;
  private String logName;
  private long nextSequenceNumber = 1;
  private long lastSendNs;
  private long drainDeadlineNs = Long.MIN_VALUE;
  private boolean isClosed;

  SessionOutput(SessionContext context, Protocol.Peer peer) {
    this.context = context;
    this.peer = peer;
    log = context.unauthenticatedLog;
    logName = peer.getAddress();
  }

  /** Returns a message to which the caller adds fields, and then calls {@link #sendMessage}. */
  public FIXMessage beginReport(char type, PendingRequest request) {
    FIXMessage report = beginMessage(type);
    request.route.addFields(report);
    return report;
  }

  private FIXMessage beginMessage(char type) {
    return beginNumberedMessage(type, nextSequenceNumber++);
  }

  public void sendMessage() {
    if (isClosed) {
      return;
    }
    OutputBuffer buffer = peer.getOutput();
    context.writer.finishMessage(buffer);
    lastSendNs = context.clock.getMonotonicNs();
    if (buffer.getSize() > MAX_UNSENT_BYTES) {
      close("the client has left over " + MAX_UNSENT_BYTES + " bytes unread");
    }
  }

  /** Ends a pause of the input. Thread-safe. */
  void resumeInput() {
    peer.resumeInput();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Sets the addressee, which is not yet authenticated. */
  void setTargetCompId(String targetCompId) {
    this.targetCompId = targetCompId;
  }

  /** Makes this the one session of its authenticated addressee. */
  void registerSession() {
    context.outputsByClient.put(targetCompId, this);
    logName = targetCompId + " at " + peer.getAddress();
    log = context.log;
    log.logEvent(logName, "logged on");
  }

  long getLastSendNs() {
    return lastSendNs;
  }

  void sendLogon(long heartbeatSeconds, boolean confirmsReset) {
    nextSequenceNumber = 1;
    FIXMessage logon = beginMessage(FIX44MsgTypes.Logon);
    logon.addField(FIX44Tags.EncryptMethod).setInt(0);
    logon.addField(FIX44Tags.HeartBtInt).setInt(heartbeatSeconds);
    if (confirmsReset) {
      logon.addField(FIX44Tags.ResetSeqNumFlag).setBoolean(true);
    }
    sendMessage();
  }

  void sendHeartbeat(@Nullable CharSequence testRequestId) {
    FIXMessage heartbeat = beginMessage(FIX44MsgTypes.Heartbeat);
    if (testRequestId != null) {
      heartbeat.addField(FIX44Tags.TestReqID).setString(testRequestId);
    }
    sendMessage();
  }

  void sendTestRequest(String id) {
    beginMessage(FIX44MsgTypes.TestRequest).addField(FIX44Tags.TestReqID).setString(id);
    sendMessage();
  }

  /** Every FIX engine logs a TestRequest, and none passes it to its application. */
  void reportLimit(String cause) {
    sendTestRequest(cause);
    log.logEvent(logName, cause);
  }

  void sendResendRequest(long firstNumber) {
    FIXMessage request = beginMessage(FIX44MsgTypes.ResendRequest);
    request.addField(FIX44Tags.BeginSeqNo).setInt(firstNumber);
    request.addField(FIX44Tags.EndSeqNo).setInt(0);
    sendMessage();
  }

  /** Answers a ResendRequest. No message is stored, so the whole range is skipped. */
  void sendGapFill(InboundMessage request) {
    long firstNumber = request.getUnsignedLong(FIX44Tags.BeginSeqNo);
    long lastNumber = request.getUnsignedLong(FIX44Tags.EndSeqNo);
    long newNumber =
        lastNumber == 0 ? nextSequenceNumber : Math.min(lastNumber + 1, nextSequenceNumber);
    if (firstNumber < 1 || firstNumber >= newNumber) {
      throw FieldException.forIncorrectValue(FIX44Tags.BeginSeqNo, "from 1 to " + (newNumber - 1));
    }
    FIXMessage gapFill = beginNumberedMessage(FIX44MsgTypes.SequenceReset, firstNumber);
    gapFill.addField(FIX44Tags.PossDupFlag).setBoolean(true);
    gapFill.addField(FIX44Tags.OrigSendingTime).setString(context.writer.getSendingTime());
    gapFill.addField(FIX44Tags.GapFillFlag).setBoolean(true);
    gapFill.addField(FIX44Tags.NewSeqNo).setInt(newNumber);
    sendMessage();
  }

  void sendReject(InboundMessage message, long sequenceNumber, FieldException error) {
    FIXMessage reject = beginMessage(FIX44MsgTypes.Reject);
    ReplyRoute.readRoute(message, ReplyRoute.NONE).addFields(reject);
    reject.addField(FIX44Tags.RefSeqNum).setInt(sequenceNumber);
    reject.addField(FIX44Tags.RefTagID).setInt(error.getTag());
    reject.addField(FIX44Tags.RefMsgType).setString(message.getTypeText());
    reject.addField(FIX44Tags.SessionRejectReason).setInt(error.getSessionRejectReason());
    reject.addField(FIX44Tags.Text).setString(error.getMessage());
    sendMessage();
  }

  /** Sends a Logout and closes. {@code cause} is logged, so it must quote no received bytes. */
  void logOut(String cause) {
    beginMessage(FIX44MsgTypes.Logout).addField(FIX44Tags.Text).setString(cause);
    sendMessage();
    if (!isClosed) {
      startDraining();
    }
    close(cause);
  }

  /** See {@link Protocol#isDraining}. */
  boolean isDraining() {
    return context.clock.getMonotonicNs() < drainDeadlineNs;
  }

  void stopDraining() {
    drainDeadlineNs = Long.MIN_VALUE;
    context.drainingOutputsByClient.remove(targetCompId, this);
  }

  void close(String cause) {
    if (!isClosed) {
      isClosed = true;
      context.outputsByClient.remove(targetCompId, this);
      log.logEvent(logName, "disconnected: " + cause);
    }
  }

  private void startDraining() {
    boolean isLoggedOn = context.outputsByClient.get(targetCompId) == this;
    Duration timeout = isLoggedOn ? SESSION_DRAIN_TIMEOUT : LOGON_DRAIN_TIMEOUT;
    drainDeadlineNs = context.clock.getMonotonicNs() + timeout.toNanos();
    SessionOutput previous =
        isLoggedOn ? context.drainingOutputsByClient.put(targetCompId, this) : null;
    if (previous != null) {
      previous.stopDraining();
    }
  }

  private FIXMessage beginNumberedMessage(char type, long sequenceNumber) {
    context.writer.setSendingTime(context.getEpochMillis());
    return context.writer.beginMessage(type, targetCompId, sequenceNumber);
  }
}

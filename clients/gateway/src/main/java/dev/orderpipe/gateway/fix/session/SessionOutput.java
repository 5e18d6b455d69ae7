package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageWriter.Addressing;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.gateway.monitoring.ClientMetrics;
import dev.orderpipe.gateway.monitoring.ClientMetrics.Metric;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers and stores a session's messages, whether or not its client is connected. Once the client
 * has started a new session, it discards them.
 */
public final class SessionOutput {
  final SessionStore store;
  final Addressing addressing;
  final ClientMetrics metrics;

  /** The connection that sends the stored messages, if there is one. */
  @Nullable Transmitter transmitter;

  private final SessionContext context;
  private boolean isClosed;

  SessionOutput(
      SessionContext context, SessionStore store, Addressing addressing, ClientMetrics metrics) {
    this.context = context;
    this.store = store;
    this.addressing = addressing;
    this.metrics = metrics;
  }

  /** Returns a message to which the caller adds fields, and then calls {@link #sendMessage}. */
  public FIXMessage beginReport(char type, PendingRequest request) {
    FIXMessage report = beginMessage(type);
    request.route.addFields(report);
    return report;
  }

  public void sendMessage() {
    if (isClosed) {
      return;
    }
    ByteBuffer message = context.writer.encodeMessage(addressing, store.getNextNumber());
    store.appendMessage(message);
    if (transmitter != null && !transmitter.isClosed()) {
      transmitter.onMessageStored(message);
    }
  }

  /** Returns whether the client has reset its sequence numbers, or the gateway is stopping. */
  public boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  void sendLogon(long heartbeatSeconds, boolean confirmsReset) {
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

  void sendResendRequest(long firstNumber) {
    FIXMessage request = beginMessage(FIX44MsgTypes.ResendRequest);
    request.addField(FIX44Tags.BeginSeqNo).setInt(firstNumber);
    request.addField(FIX44Tags.EndSeqNo).setInt(0);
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
    metrics.addValue(Metric.FIX_SESSION_REJECTS_TOTAL, 1);
  }

  /** Unlike a session-level message, News reaches the client's application. */
  void sendNews(String headline, String text) {
    FIXMessage news = beginMessage(FIX44MsgTypes.News);
    news.addField(FIX44Tags.Headline).setString(headline);
    news.addField(FIX44Tags.NoLinesOfText).setInt(1);
    news.addField(FIX44Tags.Text).setString(text);
    sendMessage();
  }

  private FIXMessage beginMessage(char type) {
    return context.beginMessage(type);
  }
}

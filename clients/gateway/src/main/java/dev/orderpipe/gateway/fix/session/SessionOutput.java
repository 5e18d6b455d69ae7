package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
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

  /**
   * The {@link PendingRequest#outboundNumber} of the oldest unfinished request, if there is one.
   */
  long firstUnansweredNumber = Long.MAX_VALUE;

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
  public MessageWriter beginReport(char type, ReplyRoute route) {
    MessageWriter report = beginMessage(type);
    route.addFields(report);
    return report;
  }

  public MessageWriter beginReport(String type, ReplyRoute route) {
    context.updateSendingTime();
    MessageWriter report = context.writer.beginMessage(type, addressing, store.getNextNumber());
    route.addFields(report);
    return report;
  }

  public SessionStore getStore() {
    return store;
  }

  /** Returns a number before which no message answers an unfinished request. */
  public long getFirstUnansweredNumber() {
    return Math.min(firstUnansweredNumber, store.getNextNumber());
  }

  /** Returns whether a report that can wait should, because the client has much to read. */
  public boolean hasBacklog() {
    return transmitter != null && transmitter.getUnsentBytes() > store.getMaxBytes() / 8;
  }

  public void sendMessage() {
    if (isClosed) {
      return;
    }
    ByteBuffer message = context.writer.finishMessage();
    store.appendMessage(message);
    if (transmitter != null && !transmitter.isClosed()) {
      transmitter.onMessageStored(message);
    }
  }

  /** Returns whether the client has reset its sequence numbers. */
  public boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  void sendLogon(long heartbeatSeconds, boolean confirmsReset) {
    MessageWriter logon = beginMessage(FIX44MsgTypes.Logon);
    logon.addNumber(FIX44Tags.EncryptMethod, 0);
    logon.addNumber(FIX44Tags.HeartBtInt, heartbeatSeconds);
    if (confirmsReset) {
      logon.addFlag(FIX44Tags.ResetSeqNumFlag);
    }
    sendMessage();
  }

  void sendHeartbeat(@Nullable FieldValue testRequestId) {
    MessageWriter heartbeat = beginMessage(FIX44MsgTypes.Heartbeat);
    if (testRequestId != null) {
      heartbeat.addText(FIX44Tags.TestReqID, testRequestId);
    }
    sendMessage();
  }

  void sendTestRequest(String id) {
    beginMessage(FIX44MsgTypes.TestRequest).addText(FIX44Tags.TestReqID, id);
    sendMessage();
  }

  void sendResendRequest(long firstNumber) {
    MessageWriter request = beginMessage(FIX44MsgTypes.ResendRequest);
    request.addNumber(FIX44Tags.BeginSeqNo, firstNumber);
    request.addNumber(FIX44Tags.EndSeqNo, 0);
    sendMessage();
  }

  void sendReject(InboundMessage message, long sequenceNumber, FieldException error) {
    MessageWriter reject = beginMessage(FIX44MsgTypes.Reject);
    ReplyRoute.readRoute(message, ReplyRoute.NONE).addFields(reject);
    reject.addNumber(FIX44Tags.RefSeqNum, sequenceNumber);
    reject.addNumber(FIX44Tags.RefTagID, error.getTag());
    reject.addText(FIX44Tags.RefMsgType, message.getTypeText());
    reject.addNumber(FIX44Tags.SessionRejectReason, error.getSessionRejectReason());
    reject.addText(FIX44Tags.Text, error.getMessage());
    sendMessage();
    metrics.addValue(Metric.FIX_SESSION_REJECTS_TOTAL, 1);
  }

  /** Unlike a session-level message, News reaches the client's application. */
  public void sendNews(String headline, String text) {
    MessageWriter news = beginMessage(FIX44MsgTypes.News);
    news.addText(FIX44Tags.Headline, headline);
    news.addNumber(FIX44Tags.NoLinesOfText, 1);
    news.addText(FIX44Tags.Text, text);
    sendMessage();
  }

  MessageWriter beginMessage(char type) {
    return context.beginMessage(type, addressing, store.getNextNumber());
  }
}

package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FixVersion;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageWriter.Addressing;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.gateway.monitoring.ClientMetrics.Metric;
import dev.orderpipe.gateway.monitoring.EventLog;
import dev.orderpipe.gateway.net.Protocol;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The output of one connection. After the logon, its unsent messages are those of the session's
 * store from {@link #cursor} on, so a client that reads slowly takes no memory.
 */
final class Transmitter {
  private static final Duration SESSION_DRAIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration LOGON_DRAIN_TIMEOUT = Duration.ofSeconds(1);
  private static final Addressing UNKNOWN_CLIENT =
      new Addressing(FixVersion.FIX_4_4, SessionContext.GATEWAY_COMP_ID, "UNKNOWN");

  private final SessionStore.Cursor cursor = new SessionStore.Cursor();
  private final SessionContext context;
  private final Protocol.Peer peer;
  private Addressing refusalAddressing = UNKNOWN_CLIENT;

  /** Present from the logon until the connection ends or the client's next one logs on. */
  private @Nullable SessionState session;

  private @Nullable Resend resend;
  private EventLog log;
  private String logName;
  private long unsentBytes;
  private long lastSendNs;
  private long drainDeadlineNs = Long.MIN_VALUE;
  private boolean isClosed;

  Transmitter(SessionContext context, Protocol.Peer peer) {
    this.context = context;
    this.peer = peer;
    log = context.unauthenticatedLog;
    logName = peer.getAddress();
  }

  /** Sets the header of a Logout that refuses the logon. */
  void setRefusalAddressing(Addressing addressing) {
    refusalAddressing = addressing;
  }

  /** Makes this the one connection of {@code state}. Earlier messages need a ResendRequest. */
  void attachSession(SessionState state) {
    state.disconnect();
    session = state;
    state.output.transmitter = this;
    state.output.store.seekEnd(cursor);
    state.output.metrics.addValue(Metric.FIX_CONNECTED, 1);
    logName = state.clientName + " at " + peer.getAddress();
    log = context.log;
    log.logEvent(logName, "logged on");
  }

  void detachSession() {
    if (session != null) {
      session.output.transmitter = null;
      session = null;
      resend = null;
    }
  }

  /** Restarts the session's sequence numbers. There must be no unsent messages. */
  void resetStore() {
    SessionOutput output = Objects.requireNonNull(session).output;
    output.store.reset(output.addressing.getVersion().code);
    output.store.seekEnd(cursor);
  }

  boolean hasUnsentMessages() {
    return session != null && (unsentBytes > 0 || resend != null);
  }

  /** Half of the store stays available for the reports that follow a disconnection. */
  void onMessageStored(ByteBuffer message) {
    SessionStore store = Objects.requireNonNull(session).output.store;
    lastSendNs = context.nowNs;
    if (!hasUnsentMessages() && peer.isWritable()) {
      peer.sendBytes(message);
      store.seekEnd(cursor);
      return;
    }
    unsentBytes += message.remaining();
    if (unsentBytes > store.getMaxBytes() / 2 || !store.hasMessage(cursor)) {
      close("the client has left " + unsentBytes + " bytes unread");
      detachSession();
    }
  }

  /** Later messages wait until {@code request} is answered. */
  void startResend(InboundMessage request) {
    SessionState state = Objects.requireNonNull(session);
    Resend merged = resend == null ? new Resend(context, state.output, peer) : resend;
    // The messages from the cursor on will arrive anyway.
    merged.addRange(request, cursor.getNumber());
    resend = merged;
    peer.resumeProtocol();
  }

  /** See {@link Protocol#writeOutput}. */
  boolean writeOutput() {
    if (resend != null && resend.sendMessages()) {
      Resend completed = resend;
      resend = null;
      completed.reportLoss(logName);
    }
    while (session != null && resend == null && unsentBytes > 0 && peer.isWritable()) {
      if (!session.output.store.hasMessage(cursor)) {
        // Later reports have overwritten what a draining connection had left to send.
        detachSession();
        break;
      }
      ByteBuffer message = session.output.store.readMessage(cursor, context.storedMessage);
      unsentBytes -= message.remaining();
      peer.sendBytes(message);
    }
    return !hasUnsentMessages();
  }

  /** Ends a pause of the input. Thread-safe. */
  void resumeInput() {
    peer.resumeProtocol();
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  long getLastSendNs() {
    return lastSendNs;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Sends a Logout and closes. {@code cause} is logged, so it must quote no received bytes. */
  void logOut(String cause) {
    if (isClosed) {
      return;
    }
    Duration timeout = session == null ? LOGON_DRAIN_TIMEOUT : SESSION_DRAIN_TIMEOUT;
    if (session == null) {
      peer.sendBytes(
          context
              .beginMessage(FIX44MsgTypes.Logout, refusalAddressing, 1)
              .addText(FIX44Tags.Text, cause)
              .finishMessage());
    } else {
      session.output.beginMessage(FIX44MsgTypes.Logout).addText(FIX44Tags.Text, cause);
      session.output.sendMessage();
    }
    if (!isClosed) {
      drainDeadlineNs = context.clock.getMonotonicNs() + timeout.toNanos();
      close(cause);
    }
  }

  /** See {@link Protocol#isDraining}. */
  boolean isDraining() {
    return context.clock.getMonotonicNs() < drainDeadlineNs;
  }

  /** Later messages of the session are only stored. */
  void close(String cause) {
    if (!isClosed) {
      isClosed = true;
      log.logEvent(logName, "disconnected: " + cause);
      if (session != null) {
        session.output.metrics.addValue(Metric.FIX_CONNECTED, -1);
        context.application.onDisconnect(session.clientName);
      }
      peer.resumeProtocol();
    }
  }

  /** Every FIX engine logs a TestRequest, and none passes it to its application. */
  void reportOverload(String cause) {
    SessionOutput output = Objects.requireNonNull(session).output;
    output.sendTestRequest(cause);
    output.metrics.addValue(Metric.FIX_OVERLOADS_TOTAL, 1);
    context.limitLog.logEvent(logName, cause);
  }
}

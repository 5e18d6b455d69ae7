package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.FixVersion;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageWriter.Addressing;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.gateway.monitoring.ClientMetrics.Metric;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A Logon that waits for its authentication and its store, and then for the end of the client's
 * previous connection. A client that reconnects at once is ahead of the unread end of the old one.
 */
final class PendingLogon {
  private static final int MAX_HEARTBEAT_SECONDS = 999;
  private static final long PREVIOUS_SESSION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final String RESET_ADVICE = "; to start anew, set ResetSeqNumFlag(141)=Y";

  private record Authentication(Client client, SessionStore store) {}

  private final SessionContext context;
  private final Transmitter transmitter;
  private final FixVersion version;
  private final ReplyRoute route;
  private final long sequenceNumber;
  private final long heartbeatSeconds;
  private final boolean requestsReset;
  private final CompletableFuture<Optional<Authentication>> authentication;
  private long lastProbeNs;
  private int probeCount;

  /** Throws {@link FieldException} unless {@code logon} is a valid first message. */
  PendingLogon(SessionContext context, Transmitter transmitter, InboundMessage logon) {
    this.context = context;
    this.transmitter = transmitter;
    version = logon.getVersion();
    String name = logon.getValue(FIX44Tags.SenderCompID).toString();
    transmitter.setRefusalAddressing(new Addressing(version, SessionContext.GATEWAY_COMP_ID, name));
    checkFixedFields(logon);
    route = ReplyRoute.readRoute(logon, ReplyRoute.NONE);
    requestsReset = logon.getFlag(FIX44Tags.ResetSeqNumFlag);
    sequenceNumber = logon.getUnsignedLong(FIX44Tags.MsgSeqNum);
    checkField(
        requestsReset ? sequenceNumber == 1 : sequenceNumber >= 1,
        FIX44Tags.MsgSeqNum,
        "positive, and 1 with ResetSeqNumFlag(141)=Y");
    context.checkSendingTime(logon);
    heartbeatSeconds = logon.getUnsignedLong(FIX44Tags.HeartBtInt);
    // Without heartbeats, a dead connection would lock its client out.
    checkField(
        heartbeatSeconds >= 1 && heartbeatSeconds <= MAX_HEARTBEAT_SECONDS,
        FIX44Tags.HeartBtInt,
        "between 1 and " + MAX_HEARTBEAT_SECONDS);
    String password = readPassword(logon);
    lastProbeNs = context.nowNs;
    authentication =
        CompletableFuture.supplyAsync(
            () -> authenticateClient(context, name, password), context.diskExecutor);
    var _ = authentication.whenComplete((_, _) -> transmitter.resumeInput());
  }

  /** Returns null while the logon is pending, and after it has been rejected. */
  @Nullable FixSession tryOpenSession() {
    if (!authentication.isDone()) {
      return null;
    }
    if (authentication.isCompletedExceptionally()) {
      transmitter.logOut(
          "the gateway cannot open this session's store: "
              + authentication.exceptionNow().getMessage());
      return null;
    }
    Authentication result = authentication.join().orElse(null);
    if (result == null) {
      transmitter.logOut("unknown SenderCompID(49) or wrong Password(554)");
      return null;
    }
    SessionState previous = context.sessionsByClient.get(result.client.name());
    if (previous != null && previous.isConnected()) {
      probeConnection(previous);
      return null;
    }
    return openSession(result.client, result.store, previous);
  }

  /** Number 1 is a reset even without the flag, which an engine omits at the start of its day. */
  private @Nullable FixSession openSession(
      Client client, SessionStore store, @Nullable SessionState previous) {
    boolean isNew = sequenceNumber == 1 || store.getFixVersion() == 0;
    if (!isNew && store.getFixVersion() != version.code) {
      transmitter.logOut("this session began with another BeginString(8)" + RESET_ADVICE);
      return null;
    }
    if (isNew) {
      if (previous != null) {
        previous.disconnect();
        previous.output.close();
      }
      store.reset(version.code);
    }
    SessionState state =
        isNew || previous == null
            ? new SessionState(context, client.name(), version, store)
            : previous;
    context.sessionsByClient.put(client.name(), state);
    transmitter.attachSession(state);
    if (sequenceNumber < state.getExpectedNumber()) {
      transmitter.logOut(FixSession.describeLowNumber(state, sequenceNumber) + RESET_ADVICE);
      return null;
    }
    state.output.metrics.addValue(Metric.FIX_LOGONS_TOTAL, 1);
    state.output.sendLogon(heartbeatSeconds, requestsReset);
    FixSession session = new FixSession(context, state, transmitter, client, heartbeatSeconds);
    session.onLogon(sequenceNumber);
    context.application.onLogon(client, route, state.output, isNew);
    return session;
  }

  /** A host that has closed or lost the old connection answers the Heartbeat with a TCP reset. */
  private void probeConnection(SessionState previous) {
    if (context.nowNs - lastProbeNs < PROBE_INTERVAL_NS) {
      return;
    }
    lastProbeNs = context.nowNs;
    if (++probeCount * PROBE_INTERVAL_NS < PREVIOUS_SESSION_TIMEOUT_NS) {
      previous.output.sendHeartbeat(null);
    } else {
      transmitter.logOut("this client is already logged on to this gateway");
    }
  }

  private static Optional<Authentication> authenticateClient(
      SessionContext context, String name, String password) {
    return context
        .clients
        .getRegistry()
        .authenticateClient(name, password)
        .map(
            client -> {
              SessionStore store = context.loadStore(name);
              context.application.prepareClient(client);
              return new Authentication(client, store);
            });
  }

  /** FIX 4.2 defines no Password(554), and uses RawData(96) for it. */
  private static String readPassword(InboundMessage logon) {
    FieldValue password = logon.findValue(FIX44Tags.Password);
    return Objects.toString(password == null ? logon.findValue(FIX44Tags.RawData) : password, "");
  }

  private static void checkFixedFields(InboundMessage logon) {
    checkField(
        logon.getType() == FIX44MsgTypes.Logon,
        FIX44Tags.MsgType,
        "A (Logon) in the first message");
    checkField(
        logon.getValue(FIX44Tags.TargetCompID).contentEquals(SessionContext.GATEWAY_COMP_ID),
        FIX44Tags.TargetCompID,
        SessionContext.GATEWAY_COMP_ID);
    checkField(logon.getUnsignedLong(FIX44Tags.EncryptMethod) == 0, FIX44Tags.EncryptMethod, "0");
    checkField(logon.findValue(FIX44Tags.NewPassword) == null, FIX44Tags.NewPassword, "absent");
  }

  private static void checkField(boolean isValid, int tag, String rule) {
    if (!isValid) {
      throw FieldException.forIncorrectValue(tag, rule);
    }
  }
}

package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A Logon that waits for its authentication, and then for the end of the client's previous session.
 * A client that reconnects at once is ahead of the unread end of its old connection.
 */
final class PendingLogon {
  private static final int MAX_HEARTBEAT_SECONDS = 999;
  private static final long PREVIOUS_SESSION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

  private final SessionContext context;
  private final SessionOutput output;
  private final long heartbeatSeconds;
  private final boolean requestsReset;
  private final CompletableFuture<Optional<Client>> authentication;
  private long lastProbeNs;
  private int probeCount;

  /** Throws {@link FieldException} unless {@code logon} is a valid first message. */
  PendingLogon(SessionContext context, SessionOutput output, InboundMessage logon) {
    this.context = context;
    this.output = output;
    String name = logon.getValue(FIX44Tags.SenderCompID).toString();
    output.setTargetCompId(name);
    checkField(
        logon.getType() == FIX44MsgTypes.Logon,
        FIX44Tags.MsgType,
        "A (Logon) in the first message");
    checkField(
        logon.getValue(FIX44Tags.TargetCompID).contentEquals(SessionContext.GATEWAY_COMP_ID),
        FIX44Tags.TargetCompID,
        SessionContext.GATEWAY_COMP_ID);
    checkField(
        logon.getUnsignedLong(FIX44Tags.MsgSeqNum) == 1,
        FIX44Tags.MsgSeqNum,
        "1 in a Logon; set ResetSeqNumFlag(141)=Y");
    checkField(logon.getUnsignedLong(FIX44Tags.EncryptMethod) == 0, FIX44Tags.EncryptMethod, "0");
    checkField(logon.findValue(FIX44Tags.NewPassword) == null, FIX44Tags.NewPassword, "absent");
    context.checkSendingTime(logon);
    heartbeatSeconds = logon.getUnsignedLong(FIX44Tags.HeartBtInt);
    // Without heartbeats, a dead connection would lock its client out.
    checkField(
        heartbeatSeconds >= 1 && heartbeatSeconds <= MAX_HEARTBEAT_SECONDS,
        FIX44Tags.HeartBtInt,
        "between 1 and " + MAX_HEARTBEAT_SECONDS);
    requestsReset = logon.getFlag(FIX44Tags.ResetSeqNumFlag);
    String password = Objects.toString(logon.findValue(FIX44Tags.Password), "");
    lastProbeNs = context.clock.getMonotonicNs();
    authentication =
        CompletableFuture.supplyAsync(
            () -> context.clients.authenticateClient(name, password), context.diskExecutor);
    var _ = authentication.whenComplete((_, _) -> output.resumeInput());
  }

  /** Returns null while the logon is pending, and after it has been rejected. */
  @Nullable Session tryOpenSession() {
    if (!authentication.isDone()) {
      return null;
    }
    Client client = authentication.join().orElse(null);
    if (client == null) {
      output.logOut("unknown SenderCompID(49) or wrong Password(554)");
      return null;
    }
    SessionOutput previous = context.outputsByClient.get(client.name());
    if (previous != null) {
      probePreviousSession(previous);
      return null;
    }
    output.registerSession();
    output.sendLogon(heartbeatSeconds, requestsReset);
    return new Session(context, output, client, heartbeatSeconds);
  }

  /** A host that has closed or lost the old connection answers the Heartbeat with a TCP reset. */
  private void probePreviousSession(SessionOutput previous) {
    long nowNs = context.clock.getMonotonicNs();
    if (nowNs - lastProbeNs < PROBE_INTERVAL_NS) {
      return;
    }
    lastProbeNs = nowNs;
    if (++probeCount * PROBE_INTERVAL_NS < PREVIOUS_SESSION_TIMEOUT_NS) {
      previous.sendHeartbeat(null);
    } else {
      output.logOut("this client is already logged on to this gateway");
    }
  }

  private static void checkField(boolean isValid, int tag, String rule) {
    if (!isValid) {
      throw FieldException.forIncorrectValue(tag, rule);
    }
  }
}

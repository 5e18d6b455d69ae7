package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageReader;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.net.Protocol;
import dev.orderpipe.io.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/** What the sessions of one polling thread share. */
public final class SessionContext {
  /** The CompID of every gateway. */
  public static final String GATEWAY_COMP_ID = "ORDERPIPE";

  /** A client whose SendingTime(52) is further from the gateway's clock is disconnected. */
  public static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(2);

  /** A change of a client's file takes effect within this time. */
  private static final Duration MAX_CLIENT_AGE = Duration.ofMillis(500);

  final MessageReader reader = new MessageReader();
  final MessageWriter writer = new MessageWriter(GATEWAY_COMP_ID);

  /** One entry per session that is logged on. */
  final Map<String, SessionOutput> outputsByClient = new HashMap<>();

  /** At most one ended session per client, which bounds the memory of unsent reports. */
  final Map<String, SessionOutput> drainingOutputsByClient = new HashMap<>();

  /** Finished requests, for reuse. {@link #quota} bounds how many exist. */
  final Queue<PendingRequest> requestPool = new ArrayDeque<>();

  final RequestQuota quota;
  final Clock clock;
  final SessionLog log;

  /** Separate, so that strangers cannot exhaust the rate of the clients' events. */
  final SessionLog unauthenticatedLog;

  final ClientRegistry clients;
  final Executor diskExecutor;
  final Application application;

  private volatile long clientsExpiryNs = Long.MAX_VALUE;

  /** {@code diskExecutor} reads the clients' files, which the polling thread must not wait for. */
  public SessionContext(
      Clock clock,
      ClientRegistry clients,
      RequestQuota quota,
      Executor diskExecutor,
      Application application) {
    this.clock = clock;
    this.clients = clients;
    this.quota = quota;
    this.diskExecutor = diskExecutor;
    this.application = application;
    log = new SessionLog(clock);
    unauthenticatedLog = new SessionLog(clock);
  }

  public Protocol createConnection(Protocol.Peer peer) {
    return new FixProtocol(this, peer);
  }

  /** Blocking. After the first call, sessions read no input unless the calls keep completing. */
  public void reloadClients() {
    long startNs = clock.getMonotonicNs();
    clients.reloadClients();
    clientsExpiryNs = startNs + MAX_CLIENT_AGE.toNanos();
  }

  long getClientsExpiryNs() {
    return clientsExpiryNs;
  }

  long getEpochMillis() {
    return clock.getEpochMicros() / 1000;
  }

  void checkSendingTime(InboundMessage message) {
    long sendingMillis = message.getEpochMillis(FIX44Tags.SendingTime);
    long skewMillis = sendingMillis - getEpochMillis();
    if (Math.abs(skewMillis) > MAX_CLOCK_SKEW.toMillis()) {
      throw new FieldException(
          FIX44Tags.SendingTime,
          SessionRejectReasonValues.SendingTimeAccuracyProblem,
          "differs from the gateway's clock by "
              + skewMillis / 1000
              + " s; the maximum is "
              + MAX_CLOCK_SKEW.toSeconds()
              + " s");
    }
  }
}

package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageReader;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.gateway.fix.store.StoreProvider;
import dev.orderpipe.gateway.monitoring.EventLog;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.Protocol;
import dev.orderpipe.io.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** What the sessions of one thread share. */
public final class SessionContext {
  /** The CompID of every gateway. */
  public static final String GATEWAY_COMP_ID = "ORDERPIPE";

  /** A client whose SendingTime(52) is further from the gateway's clock is disconnected. */
  public static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(2);

  private static final long EPOCH_CACHE_NS = 250_000;

  final MessageReader reader = new MessageReader();
  final MessageWriter writer = new MessageWriter();

  /** Holds one message that was read from a store. */
  final ByteBuffer storedMessage = ByteBuffer.allocate(MessageWriter.MAX_ENCODED_BYTES);

  /** One entry per client that has logged on. */
  final Map<String, SessionState> sessionsByClient = new HashMap<>();

  /** Finished requests, for reuse. {@link #quota} bounds how many exist. */
  final Deque<PendingRequest> requestPool = new ArrayDeque<>();

  final GapQueue.Budget gapBudget = new GapQueue.Budget();
  final Clock clock;
  final ClientReloader clients;
  final RequestQuota quota;
  final GatewayMetrics metrics;
  final Executor diskExecutor;
  final Application application;

  // Separate, so that no kind of event can exhaust the rate of another.
  final EventLog log;
  final EventLog unauthenticatedLog;
  final EventLog limitLog;

  /** The time at which the current connection's input or timer began to be handled. */
  long nowNs;

  private final Map<String, SessionStore> storesByClient = new ConcurrentHashMap<>();

  private final StoreProvider stores;
  private long epochMillis;
  private long epochExpiryNs = Long.MIN_VALUE;

  /** {@code diskExecutor} opens the clients' files and stores, which can block. */
  public SessionContext(
      Clock clock,
      ClientReloader clients,
      StoreProvider stores,
      RequestQuota quota,
      GatewayMetrics metrics,
      Executor diskExecutor,
      Application application) {
    this.clock = clock;
    this.clients = clients;
    this.stores = stores;
    this.quota = quota;
    this.metrics = metrics;
    this.diskExecutor = diskExecutor;
    this.application = application;
    log = new EventLog(clock, "FIX session events");
    unauthenticatedLog = new EventLog(clock, "FIX connections without a session");
    limitLog = new EventLog(clock, "FIX sessions reached a limit");
  }

  public Protocol createConnection(Protocol.Peer peer) {
    return new FixProtocol(this, peer);
  }

  /** Blocking and thread-safe. */
  SessionStore loadStore(String clientName) {
    return storesByClient.computeIfAbsent(
        clientName,
        _ -> {
          try {
            return stores.openStore(clientName);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  MessageWriter beginMessage(char type, MessageWriter.Addressing addressing, long sequenceNumber) {
    updateSendingTime();
    return writer.beginMessage(type, addressing, sequenceNumber);
  }

  void updateSendingTime() {
    writer.setSendingTime(getEpochMillis(clock.getMonotonicNs()));
  }

  /** Reading the wall clock costs as much as parsing a message's header, so it is rarely done. */
  private long getEpochMillis(long monotonicNs) {
    if (monotonicNs >= epochExpiryNs) {
      epochExpiryNs = monotonicNs + EPOCH_CACHE_NS;
      epochMillis = clock.getEpochMicros() / 1000;
    }
    return epochMillis;
  }

  void checkSendingTime(InboundMessage message) {
    long sendingMillis = message.getEpochMillis(FIX44Tags.SendingTime);
    long skewMillis = sendingMillis - getEpochMillis(nowNs);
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

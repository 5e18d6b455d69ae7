package dev.orderpipe.workload.send;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewayConnection;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.partition.PartitionMap;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gateways of one polling thread, and the {@link RequestSource} that currently uses them. */
public final class GatewayGroup implements Agent, AutoCloseable {
  public static final int DEFAULT_TICK_MICROS = 100;
  public static final Duration DEFAULT_TICK = Duration.ofNanos(DEFAULT_TICK_MICROS * 1000L);

  /** Reading the clock takes about as long as handling a result. */
  private static final int RESULTS_PER_CLOCK_READ = 16;

  private final Environment environment;
  private final List<ClusterAccess> accesses;
  private final GatewaySettings settings;
  private final long tickNs;
  private final List<Gateway> gateways = new CopyOnWriteArrayList<>();
  private final List<GatewayConnection> connections = new ArrayList<>();
  private final List<GatewayConnection> connectionsByIndex = new ArrayList<>();
  private final boolean sharesSockets;
  private final int[] indexesById = new int[Limits.MAX_GATEWAY_ID + 1];
  private @Nullable RequestSource source;
  private Consumer<Result> resultObserver = _ -> {};
  private long lastWorkNs;
  private long resultTimeNs;
  private int resultCountInPoll;

  /**
   * Starts to open a session for each of {@code accesses}.
   *
   * @param tick the minimum time for which the thread blocks when no datagram arrives. Without it,
   *     requests that are due microseconds apart would keep a core spinning.
   * @param sharesSockets false makes each gateway send and receive like a separate process
   */
  public GatewayGroup(
      Environment environment,
      List<ClusterAccess> accesses,
      GatewaySettings settings,
      Duration tick,
      boolean sharesSockets)
      throws IOException {
    this.environment = environment;
    this.accesses = List.copyOf(accesses);
    this.settings = settings;
    tickNs = tick.toNanos();
    Arrays.fill(indexesById, -1);
    this.sharesSockets = sharesSockets;
    List<List<ClusterAccess>> ranges =
        sharesSockets
            ? GatewayConnection.splitIntoRanges(accesses)
            : accesses.stream().map(List::of).toList();
    for (List<ClusterAccess> range : ranges) {
      GatewayConnection connection = new GatewayConnection(environment, range);
      connections.add(connection);
      for (ClusterAccess access : range) {
        indexesById[access.principal()] = gateways.size();
        gateways.add(connection.openGateway(access.principal(), settings, this::passResult));
        connectionsByIndex.add(connection);
      }
    }
  }

  /** Requires that the previous source has received all its results. */
  public void setSource(RequestSource newSource) {
    source = newSource;
  }

  /** {@code observer} gets each result on arrival, before the source does. */
  public void setResultObserver(Consumer<Result> observer) {
    resultObserver = observer;
  }

  /** Requires that the gateway belongs to this group. */
  public Gateway getGateway(int gatewayId) {
    return gateways.get(indexesById[gatewayId]);
  }

  /** Returns the newest map of all gateways. Thread-safe. */
  public PartitionMap getPartitionMap() {
    PartitionMap newest = getFirstGateway().getPartitionMap();
    for (int index = 1; index < gateways.size(); index++) {
      PartitionMap map = gateways.get(index).getPartitionMap();
      newest = map.getVersion() > newest.getVersion() ? map : newest;
    }
    return newest;
  }

  /** Thread-safe. */
  public Gateway getFirstGateway() {
    return gateways.getFirst();
  }

  /** Thread-safe. */
  public List<Gateway> getAll() {
    return List.copyOf(gateways);
  }

  /** Returns an available gateway if there is one. */
  public Gateway selectGateway() {
    return gateways.stream().filter(Gateway::isAvailable).findFirst().orElse(gateways.getFirst());
  }

  /** Returns the latest {@link Gateway#getCurrentDay} of all gateways. */
  public int findCurrentDay(long account) {
    return gateways.stream()
        .mapToInt(gateway -> gateway.getCurrentDay(account))
        .max()
        .orElseThrow();
  }

  /** See {@link Gateway#finishConnect}. */
  public boolean finishConnect() throws ConnectException {
    for (Gateway gateway : gateways) {
      if (!gateway.isKeyRevoked() && !gateway.finishConnect()) {
        return false;
      }
    }
    // A revocation is reported last, so that a caller can go on with the other gateways.
    for (Gateway gateway : gateways) {
      var _ = gateway.finishConnect();
    }
    return true;
  }

  /** Replaces a gateway by one with a new session. Its pending requests end unknown or refused. */
  public void restartGateway(int gatewayId) throws IOException {
    int index = indexesById[gatewayId];
    gateways.get(index).close();
    if (!sharesSockets) {
      connections.get(index).close();
      ClusterAccess access = accesses.get(index).withConfig(connections.get(index).getConfig());
      connections.set(index, new GatewayConnection(environment, List.of(access)));
      connectionsByIndex.set(index, connections.get(index));
    }
    GatewayConnection connection = connectionsByIndex.get(index);
    gateways.set(
        index, connection.openGateway(gatewayId, settings.withTakeOver(true), this::passResult));
    environment.wakeUp();
  }

  /** Skips a fenced gateway, whose new session would fence the process that has its ID now. */
  public void restartAll() throws IOException {
    for (ClusterAccess access : accesses) {
      if (!gateways.get(indexesById[access.principal()]).isFenced()) {
        restartGateway(access.principal());
      }
    }
  }

  @Override
  public int doWork(long nowNs) {
    lastWorkNs = nowNs;
    int workCount = pollSource(nowNs) ? 1 : 0;
    for (int index = 0; index < connections.size(); index++) {
      workCount += connections.get(index).doWork(nowNs);
      resultCountInPoll = 0;
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = source == null ? Long.MAX_VALUE : source.getNextDeadlineNs();
    long earliestNs = lastWorkNs + tickNs;
    for (int index = 0; index < gateways.size() && deadlineNs > earliestNs; index++) {
      deadlineNs = Math.min(deadlineNs, gateways.get(index).getNextDeadlineNs());
    }
    return Math.max(deadlineNs, earliestNs);
  }

  @Override
  public void close() {
    source = null;
    connections.forEach(GatewayConnection::close);
  }

  /** A source that a refusal finishes counts as work: nothing else would wake its caller. */
  private boolean pollSource(long nowNs) {
    return source != null
        && !source.isFinished()
        && (source.submitDueRequests(nowNs) || source.isFinished());
  }

  private void passResult(long tag, Result result) {
    if (resultCountInPoll++ % RESULTS_PER_CLOCK_READ == 0) {
      resultTimeNs = environment.getClock().getMonotonicNs();
    }
    resultObserver.accept(result);
    if (source != null) {
      source.onResult(tag, result, resultTimeNs);
    }
  }
}

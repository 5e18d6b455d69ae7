package dev.orderpipe.client;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.KeyRevokedException;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous API for full rate. It allocates only while its queues grow, never blocks, and
 * belongs to one polling thread, which may drive many gateways; see {@link GatewayConnection}.
 * Requests leave, and results arrive, in {@link #doWork}; see {@link
 * dev.orderpipe.io.system.SystemEnvironment#runCycle}.
 *
 * <p>Within a partition, requests are applied in the order of submission, and their decisions are
 * reported in that order. Retransmission, leader changes and splits need nothing from the caller.
 */
public final class Gateway implements Agent, AutoCloseable {
  private static final Duration AVAILABILITY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** Bounds one cycle, so that the socket is read between the transmissions of many partitions. */
  private static final int MAX_TIMER_RUNS_PER_CYCLE = 8;

  private static final long NOT_READ = -1;

  private final RequestRouter router;
  private final DataLossReporter losses;
  private final GatewayContext context;
  private final BitSet availablePartitions = new BitSet();
  private final BitSet lowDiskPartitions = new BitSet();
  private final DeadlineTable deadlines;
  private final GatewayConnection connection;
  private final boolean ownsConnection;
  private final ClusterAccess access;
  private final Clock clock;

  /** When connecting began, or last waited for an earlier holder of the gateway ID to time out. */
  private long startNs;

  private boolean isConnected;

  /** Why every request is refused from now on. */
  private @Nullable Reason closeReason;

  private @Nullable SessionRefusedException refusal;

  /**
   * The time of the first submission since the last poll: a clock read costs a tenth of a request.
   */
  private long submitNs = NOT_READ;

  /** Binds one socket. The first {@link #doWork} starts to open the sessions. */
  public Gateway(
      Environment environment,
      ClusterAccess access,
      GatewaySettings settings,
      ResultHandler handler)
      throws IOException {
    this(
        new GatewayConnection(environment, List.of(access)),
        /* ownsConnection= */ true,
        access,
        settings,
        handler);
  }

  Gateway(
      GatewayConnection connection,
      boolean ownsConnection,
      ClusterAccess access,
      GatewaySettings settings,
      ResultHandler handler) {
    this.connection = connection;
    this.ownsConnection = ownsConnection;
    this.access = access;
    router =
        new RequestRouter(
            connection.getPartitionMap(), connection.getHandlerFailures().deferFailures(handler));
    PartitionClient[] partitions = new PartitionClient[getPartitionCount()];
    deadlines = new DeadlineTable(partitions.length);
    losses = new DataLossReporter(router);
    Environment environment = connection.getEnvironment();
    context =
        new GatewayContext(
            environment,
            access,
            settings,
            connection.getPool(),
            deadlines,
            router,
            this::updateState);
    Arrays.setAll(
        partitions,
        partition -> new PartitionClient(context, connection.getLink(partition), partition));
    router.setPartitions(partitions);
    connection.addGateway(this);
    clock = environment.getClock();
    startNs = clock.getMonotonicNs();
  }

  /**
   * Returns true once every partition is available, or the cluster has responded and 2 s have
   * passed: a partition that is down does not delay the others. Calling it is optional; requests
   * submitted earlier wait up to 1 s for their session.
   *
   * @throws ConnectException if no sequencer has responded within 5 s, or without {@code takeOver}
   *     no leader. The gateway keeps trying until it is closed.
   * @throws SessionRefusedException if the settings forbid the session. The gateway is then closed.
   */
  public boolean finishConnect() throws ConnectException {
    if (refusal != null) {
      throw refusal;
    }
    long elapsedNs = clock.getMonotonicNs() - startNs;
    PartitionClient[] partitions = router.getPartitions();
    if (Arrays.stream(partitions).anyMatch(PartitionClient::hasResponded)) {
      if (closeReason == null
          && Arrays.stream(partitions).allMatch(client -> client.getHolderCheck().isUndecided())) {
        if (elapsedNs < CONNECT_TIMEOUT.toNanos()) {
          return false;
        }
        throw new ConnectException(
            "no leader showed within %d s whether another process holds gateway ID %d"
                .formatted(CONNECT_TIMEOUT.toSeconds(), access.principal()));
      }
      isConnected |=
          (isAvailable()
                  && connection.isMapCurrent()
                  && Arrays.stream(partitions).allMatch(PartitionClient::hasResponded))
              || closeReason != null
              || elapsedNs >= AVAILABILITY_TIMEOUT.toNanos();
      return isConnected;
    }
    if (elapsedNs < CONNECT_TIMEOUT.toNanos()) {
      return false;
    }
    String owner =
        access.principal() == Principals.OPERATOR
            ? "the operator"
            : "gateway " + access.principal();
    throw new ConnectException(
        "no sequencer responded within "
            + CONNECT_TIMEOUT.toSeconds()
            + " s. Likely causes: the cluster is not running; the key of "
            + owner
            + " is wrong, from before a rotation, or of another cluster (nodes ignore a wrong key);"
            + " a firewall blocks UDP to the addresses in cluster.toml");
  }

  /**
   * Queues a copy of {@code request}, or refuses it at once.
   *
   * @param tag any value; the handler gets it back with the result
   * @return null if the request was queued, and the handler will get its result; otherwise the
   *     reason for the refusal, and the handler is not called
   */
  public @Nullable Reason submit(Request request, long tag) {
    if (closeReason != null) {
      request.selectPartition(router.getMap());
      return closeReason;
    }
    if (submitNs == NOT_READ) {
      submitNs = clock.getMonotonicNs();
    }
    return router.submitRequest(request, tag, submitNs);
  }

  @Override
  public int doWork(long nowNs) {
    return closeReason == null ? connection.doWork(nowNs) : 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return closeReason == null ? deadlines.getEarliestDeadlineNs() : Long.MAX_VALUE;
  }

  /** Returns whether every partition has an open session and accepts at least cancels. */
  public boolean isAvailable() {
    return closeReason == null && availablePartitions.cardinality() == getPartitionCount();
  }

  /** Returns whether {@code partition} has an open session and accepts at least cancels. */
  public boolean isAvailable(int partition) {
    return closeReason == null && availablePartitions.get(partition);
  }

  /**
   * Returns whether the requests that wait for transmission to {@code partition} take a round trip
   * or longer to send. A caller with several clients should then pause the busiest ones.
   */
  public boolean isBacklogged(int partition) {
    return getClient(partition).isBacklogged();
  }

  /** Returns why some partition refuses orders whatever the load, or null if none does. */
  public @Nullable Reason findRefusalReason() {
    if (!isAvailable()) {
      return closeReason == null ? Reason.UNAVAILABLE : closeReason;
    }
    return lowDiskPartitions.isEmpty() ? null : Reason.LOW_DISK;
  }

  /**
   * Returns whether another process has connected under this gateway ID. This gateway has then
   * closed itself, and refuses requests with {@link Reason#FENCED}.
   */
  public boolean isFenced() {
    return closeReason == Reason.FENCED;
  }

  /**
   * Returns whether an operator has revoked the key. This gateway has then closed itself, and
   * refuses requests with {@link Reason#KEY_REVOKED}.
   */
  public boolean isKeyRevoked() {
    return closeReason == Reason.KEY_REVOKED;
  }

  /**
   * Returns whether the cluster lacks decisions that this gateway has received. This gateway has
   * then closed itself, and refuses requests with {@link Reason#DECISIONS_LOST}.
   */
  public boolean hasLostDecisions() {
    return closeReason == Reason.DECISIONS_LOST;
  }

  /**
   * Makes this gateway continue at a promoted site that lacks decisions which it has received.
   * {@code handler} gets those on the polling thread, and must not throw. Without a handler the
   * gateway logs them and closes; see {@link #hasLostDecisions}. Thread-safe.
   */
  public void setDataLossHandler(Consumer<DataLoss> handler) {
    losses.setHandler(handler);
  }

  /** Grows with each split. Thread-safe. */
  public int getPartitionCount() {
    return router.getMap().getPartitionCount();
  }

  /**
   * Returns the latest known map. When the handler gets a result, it has every split that preceded
   * that result in its partition's log. Thread-safe.
   */
  public PartitionMap getPartitionMap() {
    return router.getMap();
  }

  /**
   * Returns a value that makes the {@code sequence} of a result unique, although a promotion or a
   * restore reuses sequence numbers. It is the cluster's ID until the first of those.
   */
  public long getHistoryId(int partition, long sequence) {
    return access.config().clusterId() ^ getClient(partition).findLossId(sequence);
  }

  /** Returns the configuration with the partitions of all known splits. Thread-safe. */
  public ClusterConfig getConfig() {
    return connection.getConfig();
  }

  /** Returns the partition that holds {@code account}. Thread-safe. */
  public int getPartition(long account) {
    return router.getMap().getPartition(account);
  }

  /**
   * Returns the latest known calendar of {@code partition}, or null before it has responded.
   * Thread-safe.
   */
  public @Nullable TradingCalendar getCalendar(int partition) {
    return getClient(partition).getCalendar();
  }

  /** Returns the sequence number through which {@link #getCalendar} is known to be current. */
  public long getCalendarSequence(int partition) {
    return getClient(partition).getCalendarSequence();
  }

  /** See {@link GatewayClient#getCurrentDay}. Thread-safe. */
  public int getCurrentDay(long account) {
    return getTradingDay(getPartition(account));
  }

  /** Like {@link #getCurrentDay}, for any account of {@code partition}. Thread-safe. */
  public int getTradingDay(int partition) {
    return getClient(partition).getTradingDay();
  }

  /** Returns the latest known limit of open orders in {@code partition}, or 0. Thread-safe. */
  public long getOpenOrderLimit(int partition) {
    return getClient(partition).getOpenOrderLimit();
  }

  /** Returns the latest known limit of undated IDs in {@code partition}, or 0. Thread-safe. */
  public long getUndatedIdLimit(int partition) {
    return getClient(partition).getUndatedIdLimit();
  }

  /**
   * Closes sessions and sockets without waiting. Pending requests are reported as unknown if they
   * were transmitted, and otherwise as refused. Called from the handler, it takes effect at the end
   * of the current {@link #doWork}.
   */
  @Override
  public void close() {
    closeSessions();
    if (!connection.isPolling()) {
      connection.getHandlerFailures().throwFirstFailure();
    }
  }

  /** Like {@link #close}, but leaves a handler's failure to the caller. */
  void closeSessions() {
    if (closeReason == null) {
      closeReason = Reason.CLOSED;
      if (!connection.isPolling()) {
        closePartitions(closeReason);
      }
    }
  }

  int getPrincipal() {
    return access.principal();
  }

  void addSplit(Split split) {
    deadlines.addPartition();
    router.addSplit(
        split, new PartitionClient(context, connection.getLink(split.child()), split.child()));
    updateState(split.child());
  }

  void finishPoll() {
    submitNs = NOT_READ;
    if (closeReason != null) {
      closePartitions(closeReason);
    }
  }

  int runTimers(long nowNs) {
    int runCount = 0;
    for (; runCount < MAX_TIMER_RUNS_PER_CYCLE && getNextDeadlineNs() <= nowNs; runCount++) {
      int partition = deadlines.findEarliestPartition();
      getClient(partition).runTimers(nowNs);
      updateState(partition);
    }
    return runCount;
  }

  private PartitionClient getClient(int partition) {
    return router.getPartitions()[partition];
  }

  private void updateState(int partition) {
    router.finishHandovers();
    if (losses.reportLosses(partition) && closeReason == null) {
      closeReason = Reason.DECISIONS_LOST;
    }

    availablePartitions.set(partition, getClient(partition).isAvailable());
    lowDiskPartitions.set(partition, getClient(partition).hasLowDisk());
    HolderCheck holder = getClient(partition).getHolderCheck();
    startNs = Math.max(startNs, holder.getLastObservationNs(startNs));
    // The ID was free in another partition, so a process may have left this session in an outage.
    boolean blocksOnlyPartition = isConnected && holder.isBlockedBySilentHolder();
    if (closeReason == null && holder.getRefusal() != null && !blocksOnlyPartition) {
      refusal = new SessionRefusedException(holder.getRefusal(), access.principal());
      closeReason =
          refusal.getKind() == SessionRefusedException.Kind.GATEWAY_IN_USE
              ? Reason.FENCED
              : Reason.CLOSED;
    }
    if (closeReason == null && getClient(partition).isKeyRevoked()) {
      int owner = access.key().openKeyring(access.principal()).getPrincipal();
      refusal =
          new SessionRefusedException(
              SessionRefusedException.Kind.KEY_REVOKED,
              KeyRevokedException.describeRevocation(owner));
      closeReason = Reason.KEY_REVOKED;
    }
    String mismatch = getClient(partition).getSettingsMismatch();
    if (closeReason == null && mismatch != null) {
      refusal =
          new SessionRefusedException(
              SessionRefusedException.Kind.CONFIGURATION_MISMATCH, mismatch);
      closeReason = Reason.CLOSED;
    }
    if (closeReason == null && getClient(partition).isFenced()) {
      closeReason = Reason.FENCED;
    } else if (closeReason == null && getClient(partition).hasLostDecisions()) {
      closeReason = Reason.DECISIONS_LOST;
    }
  }

  private void closePartitions(Reason reason) {
    try {
      for (PartitionClient partition : router.getPartitions()) {
        partition.close(reason);
      }
    } finally {
      connection.removeGateway(this);
      if (ownsConnection) {
        connection.close();
      }
    }
  }
}

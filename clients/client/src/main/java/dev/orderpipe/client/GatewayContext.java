package dev.orderpipe.client;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.auth.Principals;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * What all partition clients of one gateway share.
 *
 * @param messageListener gets the partition after each of its messages
 */
record GatewayContext(
    Environment environment,
    ClusterAccess access,
    GatewaySettings settings,
    BatchPool pool,
    DeadlineTable deadlines,
    RequestRouter router,
    IntConsumer messageListener,
    GatewayEpoch epoch) {
  private static final long MIN_IDLE_PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long MAX_IDLE_PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int RETRY_INTERVALS_PER_IDLE_PROBE = 4;
  private static final int IDLE_PROBES_PER_HOLDER_TIMEOUT = 5;
  private static final long IDLE_PROBE_INTERVAL_PER_PARTITION_NS =
      TimeUnit.MILLISECONDS.toNanos(20);

  GatewayContext(
      Environment environment,
      ClusterAccess access,
      GatewaySettings settings,
      BatchPool pool,
      DeadlineTable deadlines,
      RequestRouter router,
      IntConsumer messageListener) {
    this(
        environment,
        access,
        settings,
        pool,
        deadlines,
        router,
        messageListener,
        new GatewayEpoch(
            environment.getClock(), createNonce(environment), router.getMap().getPartitionCount()));
  }

  /** The random part of the probe interval keeps the partitions from probing at the same time. */
  SequencerGroup createSequencerGroup() {
    long intervalNs = getIdleProbeIntervalNs();
    return new SequencerGroup(
        access.config().gatewayCount(),
        intervalNs + environment.getRandom().nextLong(intervalNs / 8));
  }

  /** Returns the silence after which the process that holds a gateway ID counts as exited. */
  long getHolderTimeoutNs() {
    return IDLE_PROBES_PER_HOLDER_TIMEOUT * getIdleProbeIntervalNs();
  }

  /**
   * Grows with the partition count, which bounds a gateway's probe rate, and with the gateway
   * count, which limits a sequencer's. All processes agree on the initial partition count.
   */
  private long getIdleProbeIntervalNs() {
    return Math.clamp(
        router.getMap().getInitialCount() * IDLE_PROBE_INTERVAL_PER_PARTITION_NS,
        Math.max(
            MIN_IDLE_PROBE_INTERVAL_NS,
            RETRY_INTERVALS_PER_IDLE_PROBE
                * RetryBudget.computeIntervalNs(access.config().gatewayCount())),
        MAX_IDLE_PROBE_INTERVAL_NS);
  }

  SessionAttempt createSession() {
    boolean isOperator = access.principal() == Principals.OPERATOR;
    return new SessionAttempt(
        access.principal(), isOperator ? createNonce(environment) : epoch.getNonce());
  }

  private static long createNonce(Environment environment) {
    return environment.getRandom().nextLong(1, Long.MAX_VALUE);
  }
}

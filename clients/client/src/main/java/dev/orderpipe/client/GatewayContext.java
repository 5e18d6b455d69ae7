package dev.orderpipe.client;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.transport.Transport;
import java.util.concurrent.TimeUnit;

/** What all partition clients of one gateway share. */
record GatewayContext(
    Environment environment,
    ClusterAccess access,
    GatewaySettings settings,
    BatchPool pool,
    DeadlineTable deadlines,
    ResultHandler handler) {
  private static final long MIN_IDLE_PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long MAX_IDLE_PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int RETRY_INTERVALS_PER_IDLE_PROBE = 4;
  private static final long IDLE_PROBE_INTERVAL_PER_PARTITION_NS =
      TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * The idle probe interval grows with the partition count, which bounds a gateway's probe rate,
   * and with the gateway count, which limits a sequencer's. Its random part keeps the partitions
   * from probing at the same time.
   */
  SequencerGroup createSequencerGroup() {
    int gatewayCount = access.config().gatewayCount();
    long intervalNs =
        Math.clamp(
            access.config().getPartitionCount() * IDLE_PROBE_INTERVAL_PER_PARTITION_NS,
            Math.max(
                MIN_IDLE_PROBE_INTERVAL_NS,
                RETRY_INTERVALS_PER_IDLE_PROBE * RetryBudget.computeIntervalNs(gatewayCount)),
            MAX_IDLE_PROBE_INTERVAL_NS);
    return new SequencerGroup(
        gatewayCount, intervalNs + environment.getRandom().nextLong(intervalNs / 8));
  }

  Session createSession() {
    return new Session(access.principal(), environment.getRandom());
  }

  Transport createTransport(DatagramSocket socket, int partition) {
    return Transport.forClient(
        environment,
        socket,
        access.config().getTransportSettings(partition),
        access.principal(),
        access.key());
  }
}

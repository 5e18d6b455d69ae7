package dev.orderpipe.client;

import dev.orderpipe.client.SessionRefusedException.Kind;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the leader's statuses whether a session may replace that of the current holder of
 * its gateway ID in one partition. With {@code takeOver}, the {@link GatewayEpoch} decides. Without
 * it, the holder must have exited. Silence does not tell a killed process from one that is paused
 * or cut off, so its port on a loopback address must be free too.
 */
final class HolderCheck {
  /** A pause of this process or of the leader does not count as silence of the holder. */
  private static final long MAX_SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Another thread's probe can occupy the port, so one probe does not prove a holder. */
  private static final int MAX_PORT_PROBES = 4;

  private static final long NONE = -1;

  private final Environment environment;
  private final GatewayEpoch epoch;
  private final int partition;
  private final boolean isOperator;
  private final boolean takeOver;
  private final long holderTimeoutNs;
  private boolean needsTestCluster;
  private @Nullable Kind refusal;
  private boolean hasRunningHolder;

  // The leader's latest session. holderNonce is 0 if it is closed or its process has exited.
  private long view = NONE;
  private long sessionNumber = NONE;
  private long holderEpoch;
  private long holderNonce;

  // The observation of that holder. Its message count is comparable only within one view.
  private int firstMessageCount;
  private long silenceNs;
  private int portProbeCount;
  private long lastSampleNs;

  HolderCheck(GatewayContext context, int partition) {
    this.partition = partition;
    environment = context.environment();
    epoch = context.epoch();
    isOperator = context.access().principal() == Principals.OPERATOR;
    takeOver = context.settings().takeOver() && !isOperator;
    needsTestCluster = context.settings().testClusterOnly();
    holderTimeoutNs = context.getHolderTimeoutNs();
  }

  /** Takes a status that arrived while the session was not open. */
  void applyStatus(SessionStatusDecoder status, long nowNs) {
    if (status.fromLeader() == 0
        || status.view() < view
        || status.sessionNumber() < sessionNumber) {
      return;
    }
    needsTestCluster &= status.testCluster() == 0;
    if (needsTestCluster) {
      // The first record marks a test cluster, and a new partition is available before it commits.
      if (status.available() != 0 && status.committedSequence() > 0) {
        refusal = Kind.NOT_A_TEST_CLUSTER;
      }
    } else if (takeOver) {
      recordHolder(status, nowNs);
      epoch.recordHolder(partition, status, nowNs);
    } else if (status.view() != view || status.sessionNumber() != sessionNumber) {
      recordHolder(status, nowNs);
    } else if (holderNonce != 0 && !isOperator) {
      observeHolder(status, nowNs);
    }
  }

  /** Returns whether the session with {@code expectedNumber} may be replaced. */
  boolean permitsOpen(long expectedNumber, long nowNs) {
    if (refusal != null || needsTestCluster) {
      return false;
    }
    if (takeOver) {
      return expectedNumber == sessionNumber
          && epoch.isSelected(nowNs)
          && epoch.outranks(holderEpoch, holderNonce);
    }
    return isOperator || (expectedNumber == sessionNumber && holderNonce == 0);
  }

  /** Returns the epoch that the session opens with. */
  long getEpoch() {
    return takeOver ? epoch.getEpoch() : GatewayEpoch.NONE;
  }

  /** Returns whether a process that outranks this one holds the session. */
  boolean isSuperseded(long nowNs) {
    return takeOver
        && holderNonce != 0
        && epoch.isSelected(nowNs)
        && !epoch.outranks(holderEpoch, holderNonce);
  }

  /** Returns whether a holder that forbids the session may still be found. */
  boolean isUndecided() {
    return !takeOver && !isOperator && (sessionNumber == NONE || holderNonce != 0);
  }

  /** Returns whether the refusal is for a silent holder, whose process may have exited. */
  boolean isBlockedBySilentHolder() {
    return refusal == Kind.GATEWAY_IN_USE && !hasRunningHolder;
  }

  /** Returns when a holder was last found silent but not yet timed out, or {@code defaultNs}. */
  long getLastObservationNs(long defaultNs) {
    return isUndecided() && holderNonce != 0 ? lastSampleNs : defaultNs;
  }

  @Nullable Kind getRefusal() {
    return refusal;
  }

  private void recordHolder(SessionStatusDecoder status, long nowNs) {
    view = status.view();
    sessionNumber = status.sessionNumber();
    holderEpoch = status.gatewayEpoch();
    holderNonce = status.nonce();
    firstMessageCount = status.holderMessageCount();
    silenceNs = 0;
    portProbeCount = 0;
    lastSampleNs = nowNs;
  }

  private void observeHolder(SessionStatusDecoder status, long nowNs) {
    if (status.holderMessageCount() - firstMessageCount > 0) {
      hasRunningHolder = true;
      refusal = Kind.GATEWAY_IN_USE;
      return;
    }
    silenceNs += Math.min(nowNs - lastSampleNs, MAX_SAMPLE_INTERVAL_NS);
    lastSampleNs = nowNs;
    if (silenceNs >= holderTimeoutNs + portProbeCount * MAX_SAMPLE_INTERVAL_NS) {
      probeHolderPort(status);
    }
  }

  private void probeHolderPort(SessionStatusDecoder status) {
    int hostOffset = status.offset() + SessionStatusDecoder.holderHostEncodingOffset();
    InetSocketAddress address = Addresses.decode(status.buffer(), hostOffset, status.holderPort());
    portProbeCount++;
    // Another address of this machine may be the translated one of a container or another machine.
    PortState state =
        address.getAddress().isLoopbackAddress()
            ? PortState.probePort(environment.getNetwork(), address)
            : PortState.REMOTE;
    switch (state) {
      case FREE -> holderNonce = 0;
      case BOUND -> refusal = portProbeCount >= MAX_PORT_PROBES ? Kind.GATEWAY_IN_USE : refusal;
      case REMOTE -> refusal = Kind.GATEWAY_IN_USE;
    }
  }
}

package dev.orderpipe.client;

import dev.orderpipe.client.SessionRefusedException.Kind;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Decides from the leader's statuses whether the settings permit opening a session. A process that
 * was killed leaves its session open, so the holder counts as running only if it sends a message,
 * or if its port on this machine is still bound.
 */
final class OpenGuard {
  /** A pause of this process or of the leader does not count as silence of the holder. */
  private static final long MAX_SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A silent holder on another machine may be paused or cut off, so it is given this long. */
  private static final long REMOTE_HOLDER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  /** Another thread's probe can occupy the port, so one probe does not prove a holder. */
  private static final int MAX_PORT_PROBES = 4;

  private static final long NONE = -1;

  private final Environment environment;
  private final boolean takeOver;
  private final boolean testClusterOnly;
  private final long holderTimeoutNs;
  private @Nullable Kind refusal;
  private long vacantSessionNumber = NONE;

  // The holder under observation. Its message count is comparable only within one view.
  private long view = NONE;
  private long sessionNumber = NONE;
  private int firstMessageCount;
  private long silenceNs;
  private int portProbeCount;
  private boolean isHolderRemote;
  private long lastSampleNs;

  OpenGuard(GatewayContext context) {
    environment = context.environment();
    takeOver = context.settings().takeOver() || context.access().principal() == Principals.OPERATOR;
    testClusterOnly = context.settings().testClusterOnly();
    holderTimeoutNs = context.getHolderTimeoutNs();
  }

  /** Takes a status that arrived while the session was not open. */
  void applyStatus(SessionStatusDecoder status, long nowNs) {
    if (status.fromLeader() == 0
        || status.view() < view
        || status.sessionNumber() < sessionNumber) {
      return;
    }
    if (testClusterOnly && status.testCluster() == 0) {
      // The first record marks a test cluster, and a new partition is available before it commits.
      if (status.available() != 0 && status.committedSequence() > 0) {
        refusal = Kind.NOT_A_TEST_CLUSTER;
      }
    } else if (takeOver || status.nonce() == 0) {
      vacantSessionNumber = status.sessionNumber();
    } else {
      observeHolder(status, nowNs);
    }
  }

  /** Returns whether the session with {@code expectedNumber} may be replaced. */
  boolean permitsOpen(long expectedNumber) {
    return refusal == null
        && (takeOver
            ? !testClusterOnly || vacantSessionNumber != NONE
            : expectedNumber == vacantSessionNumber);
  }

  /** Returns when a holder was last found silent but not yet timed out, or {@code defaultNs}. */
  long getLastObservationNs(long defaultNs) {
    return view == NONE ? defaultNs : lastSampleNs;
  }

  @Nullable Kind getRefusal() {
    return refusal;
  }

  private void observeHolder(SessionStatusDecoder status, long nowNs) {
    if (status.sessionNumber() == vacantSessionNumber) {
      return;
    }
    if (status.view() != view || status.sessionNumber() != sessionNumber) {
      view = status.view();
      sessionNumber = status.sessionNumber();
      firstMessageCount = status.holderMessageCount();
      silenceNs = 0;
      portProbeCount = 0;
      isHolderRemote = false;
    } else if (status.holderMessageCount() - firstMessageCount > 0) {
      refusal = Kind.GATEWAY_IN_USE;
    } else {
      silenceNs += Math.min(nowNs - lastSampleNs, MAX_SAMPLE_INTERVAL_NS);
    }
    lastSampleNs = nowNs;
    if (!isHolderRemote && silenceNs >= holderTimeoutNs + portProbeCount * MAX_SAMPLE_INTERVAL_NS) {
      probeHolderPort(status);
    }
    if (isHolderRemote && silenceNs >= REMOTE_HOLDER_TIMEOUT_NS) {
      vacantSessionNumber = sessionNumber;
    }
  }

  private void probeHolderPort(SessionStatusDecoder status) {
    int hostOffset = status.offset() + SessionStatusDecoder.holderHostEncodingOffset();
    InetSocketAddress address = Addresses.decode(status.buffer(), hostOffset, status.holderPort());

    portProbeCount++;
    switch (PortState.probePort(environment.getNetwork(), address)) {
      case FREE -> vacantSessionNumber = sessionNumber;
      case BOUND -> refusal = portProbeCount >= MAX_PORT_PROBES ? Kind.GATEWAY_IN_USE : refusal;
      case REMOTE -> awaitRemoteHolder(status.sessionId(), address);
    }
  }

  /** Warns once for all gateways and partitions of this thread. */
  private void awaitRemoteHolder(int gatewayId, InetSocketAddress address) {
    isHolderRemote = true;
    if (environment.getMetrics().register("client_silent_holders_total").getAndIncrement() == 0) {
      LoggerFactory.getLogger(OpenGuard.class)
          .warn(
              "Gateway {} is held by a silent process on {}, which may be paused or cut off. It"
                  + " counts as exited, and is fenced, after {} s of silence",
              gatewayId,
              address.getHostString(),
              TimeUnit.NANOSECONDS.toSeconds(Math.max(holderTimeoutNs, REMOTE_HOLDER_TIMEOUT_NS)));
    }
  }
}

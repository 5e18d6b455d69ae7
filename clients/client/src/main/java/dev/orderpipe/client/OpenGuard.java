package dev.orderpipe.client;

import dev.orderpipe.client.SessionRefusedException.Kind;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the leader's statuses whether the settings permit opening a session. A process that
 * was killed leaves its session open, but silence does not tell it from one that is paused or cut
 * off. So the holder counts as exited only if its port on a loopback address is free.
 *
 * <p>Even with {@code takeOver}, a process whose opening was delayed must not fence its successor.
 */
final class OpenGuard {
  /** A pause of this process or of the leader does not count as silence of the holder. */
  private static final long MAX_SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Another thread's probe can occupy the port, so one probe does not prove a holder. */
  private static final int MAX_PORT_PROBES = 4;

  /** An older process's session that appears this soon is replaced without a leader's status. */
  private static final long START_WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

  /** A holder that has served for this long is a successor, even if its clock is behind. */
  private static final long ESTABLISHED_AGE_NS = TimeUnit.SECONDS.toNanos(5);

  /** Lets a process that was paused learn from its other partitions whether it is fenced. */
  private static final long TAKE_OVER_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long NONE = -1;

  private final Environment environment;
  private final boolean takeOver;
  private final boolean testClusterOnly;
  private final long holderTimeoutNs;
  private final boolean isOperator;
  private final boolean hasOtherPartitions;
  private final long startNs;
  private final long nonce;
  private final Set<Long> predecessorNonces;
  private final SessionLease lease;
  private final List<SessionLease> allLeases;
  private @Nullable Kind refusal;
  private boolean isSuperseded;
  private boolean hasRunningHolder;
  private long takeOverDelayNs;
  private long lastDelayNs;
  private long initialSessionNumber;
  private long vacantSessionNumber = NONE;

  // The holder under observation. Its message count is comparable only within one view.
  private long view = NONE;
  private long sessionNumber = NONE;
  private int firstMessageCount;
  private long silenceNs;
  private int portProbeCount;
  private long lastSampleNs;

  OpenGuard(GatewayContext context) {
    environment = context.environment();
    isOperator = context.access().principal() == Principals.OPERATOR;
    takeOver = context.settings().takeOver() || isOperator;
    startNs = environment.getClock().getMonotonicNs();
    lastDelayNs = startNs;
    hasOtherPartitions = context.access().config().getPartitionCount() > 1;
    nonce = context.gatewayNonce();
    predecessorNonces = context.predecessorNonces();
    testClusterOnly = context.settings().testClusterOnly();
    holderTimeoutNs = context.getHolderTimeoutNs();
    lease = new SessionLease(holderTimeoutNs, startNs);
    allLeases = context.leases();
    allLeases.add(lease);
  }

  /** Takes every status of the partition. */
  void updateLease(SessionStatusDecoder status, boolean isSessionOpen, long nowNs) {
    if (status.fromLeader() != 0) {
      lease.recordLeaderStatus(nowNs);
    }
    if (isSessionOpen) {
      lease.markAcquired();
    }
  }

  /** Takes a status that arrived while the session was not open. */
  void applyStatus(SessionStatusDecoder status, long nowNs) {
    if (isOperator
        || (nowNs - startNs < START_WINDOW_NS && !GatewayNonces.isNewer(status.nonce(), nonce))) {
      initialSessionNumber = Math.max(initialSessionNumber, status.sessionNumber());
      predecessorNonces.add(status.nonce());
    }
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
    } else if (status.nonce() == 0 || (takeOver && !isSuccessor(status, nowNs))) {
      boolean isDelayed = delaysTakeOver(status, nowNs);
      if (mayBeFencedBy(status.nonce(), nowNs)) {
        // A running holder may be the survivor, so only a silent one is replaced.
        observeHolder(status, /* yieldsToHolder= */ false, nowNs);
      } else if (!isDelayed) {
        permitReplacement(status);
      }
    } else {
      observeHolder(status, /* yieldsToHolder= */ true, nowNs);
    }
  }

  /** Returns whether the session with {@code expectedNumber} may be replaced. */
  boolean permitsOpen(long expectedNumber) {
    boolean isPredecessor =
        takeOver
            && expectedNumber <= initialSessionNumber
            && (!testClusterOnly || vacantSessionNumber != NONE);
    return refusal == null
        && !isSuperseded
        && (isPredecessor || expectedNumber == vacantSessionNumber);
  }

  /** Returns whether a holder that forbids the session may still be found. */
  boolean isUndecided() {
    return !takeOver && vacantSessionNumber == NONE;
  }

  /** Returns whether the refusal is for a silent holder, whose process may have exited. */
  boolean isBlockedBySilentHolder() {
    return refusal == Kind.GATEWAY_IN_USE && !hasRunningHolder;
  }

  /** Returns whether a running process has opened the session since this one started. */
  boolean isSuperseded() {
    return isSuperseded;
  }

  /** Returns when a holder was last found silent but not yet timed out, or {@code defaultNs}. */
  long getLastObservationNs(long defaultNs) {
    return view == NONE ? defaultNs : lastSampleNs;
  }

  @Nullable Kind getRefusal() {
    return refusal;
  }

  /** A holder that opened after this process started may have fenced it in another partition. */
  private boolean delaysTakeOver(SessionStatusDecoder status, long nowNs) {
    boolean mayHoldOtherSession = hasOtherPartitions && !predecessorNonces.isEmpty();
    if (!mayHoldOtherSession
        || status.nonce() == 0
        || predecessorNonces.contains(status.nonce())
        || status.holderAgeNanos() >= nowNs - startNs) {
      return false;
    }
    takeOverDelayNs += Math.min(nowNs - lastDelayNs, MAX_SAMPLE_INTERVAL_NS);
    lastDelayNs = nowNs;
    return takeOverDelayNs < TAKE_OVER_DELAY_NS;
  }

  /** Returns whether that holder may have replaced this process in a partition that is silent. */
  private boolean mayBeFencedBy(long holderNonce, long nowNs) {
    return holderNonce != 0
        && !predecessorNonces.contains(holderNonce)
        && allLeases.stream().anyMatch(other -> other != lease && other.isExpired(nowNs));
  }

  private void permitReplacement(SessionStatusDecoder status) {
    vacantSessionNumber = status.sessionNumber();
    predecessorNonces.add(status.nonce());
    lease.markAcquired();
  }

  private boolean isSuccessor(SessionStatusDecoder status, long nowNs) {
    return status.sessionNumber() > initialSessionNumber
        && !predecessorNonces.contains(status.nonce())
        && status.holderAgeNanos() < nowNs - startNs
        && (GatewayNonces.isNewer(status.nonce(), nonce)
            || status.holderAgeNanos() >= ESTABLISHED_AGE_NS);
  }

  private void observeHolder(SessionStatusDecoder status, boolean yieldsToHolder, long nowNs) {
    if (status.sessionNumber() == vacantSessionNumber) {
      return;
    }
    if (status.view() != view || status.sessionNumber() != sessionNumber) {
      view = status.view();
      sessionNumber = status.sessionNumber();
      firstMessageCount = status.holderMessageCount();
      silenceNs = 0;
      portProbeCount = 0;
    } else if (status.holderMessageCount() - firstMessageCount > 0) {
      if (yieldsToHolder) {
        recordRunningHolder();
      } else {
        firstMessageCount = status.holderMessageCount();
        silenceNs = 0;
      }
    } else {
      silenceNs += Math.min(nowNs - lastSampleNs, MAX_SAMPLE_INTERVAL_NS);
    }
    lastSampleNs = nowNs;
    if (silenceNs >= holderTimeoutNs + portProbeCount * MAX_SAMPLE_INTERVAL_NS) {
      probeHolderPort(status);
    }
  }

  private void recordRunningHolder() {
    if (takeOver) {
      isSuperseded = true;
    } else {
      hasRunningHolder = true;
      refusal = Kind.GATEWAY_IN_USE;
    }
  }

  private void probeHolderPort(SessionStatusDecoder status) {
    if (takeOver) {
      // A silent successor serves nobody, and may have exited.
      permitReplacement(status);
      return;
    }
    int hostOffset = status.offset() + SessionStatusDecoder.holderHostEncodingOffset();
    InetSocketAddress address = Addresses.decode(status.buffer(), hostOffset, status.holderPort());

    portProbeCount++;
    // Another address of this machine may be the translated one of a container or another machine.
    PortState state =
        address.getAddress().isLoopbackAddress()
            ? PortState.probePort(environment.getNetwork(), address)
            : PortState.REMOTE;
    switch (state) {
      case FREE -> vacantSessionNumber = sessionNumber;
      case BOUND -> refusal = portProbeCount >= MAX_PORT_PROBES ? Kind.GATEWAY_IN_USE : refusal;
      case REMOTE -> refusal = Kind.GATEWAY_IN_USE;
    }
  }
}

package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.state.FailureDetector;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.net.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Connects to a leader whose heartbeat is late. A refused connection shows within a round trip that
 * its process has ended, so the timeout for silence can be long enough for a busy machine.
 */
public final class ConnectionProbe implements Worker.Job, AutoCloseable {
  private static final double MIN_LATENESS_PER_HEARTBEAT = 0.8;
  private static final long DELAY_AFTER_FAILURE_NS = 1_000_000;
  private static final long MIN_DELAY_AFTER_SUCCESS_NS = 20_000_000;
  private static final long MAX_DELAY_AFTER_SUCCESS_NS = 500_000_000;

  /** A leader that answers slowly is short of processor time, which each probe takes more of. */
  private static final int DELAY_PER_RESPONSE_TIME = 20;

  private final MemberContext context;
  private final MemberStatus peer;
  private final FailureDetector detector;
  private final Worker worker;
  private long startNs;
  private long nextStartNs;

  /** The first probe is unconditional, so that a failover does not wait for class loading. */
  private boolean warmedUp;

  public ConnectionProbe(MemberContext context, MemberStatus peer) {
    this.context = context;
    this.peer = peer;
    detector = context.members().getDetector(peer.getReplicaIndex());
    worker =
        context
            .environment()
            .createWorker(
                "log-probe-" + peer.getReplicaIndex(), Environment.Priority.LATENCY_CRITICAL);
  }

  public void doWork() {
    long nowNs = context.clock().getNowNs();
    boolean lateLeader =
        context.view().getLeaderReplicaIndex() == peer.getReplicaIndex()
            && detector.getLatenessNs(nowNs)
                >= MIN_LATENESS_PER_HEARTBEAT * context.settings().heartbeatInterval().toNanos();
    if ((lateLeader || !warmedUp) && nowNs >= nextStartNs && context.members().isResponsive(peer)) {
      startNs = nowNs;
      nextStartNs = Long.MAX_VALUE;
      context.countEvent("log_connection_probes_total");
      worker.submit(this);
    }
  }

  @Override
  public void run() throws IOException {
    context.transferClient().pingMember(peer.getReplicaIndex());
  }

  @Override
  public void complete(@Nullable IOException failure) {
    if (warmedUp && failure instanceof ConnectException) {
      detector.recordRefusal(startNs);
    }
    warmedUp = true;
    nextStartNs = startNs + (failure == null ? getDelayAfterSuccessNs() : DELAY_AFTER_FAILURE_NS);
  }

  private long getDelayAfterSuccessNs() {
    return Math.clamp(
        DELAY_PER_RESPONSE_TIME * (context.clock().getNowNs() - startNs),
        MIN_DELAY_AFTER_SUCCESS_NS,
        MAX_DELAY_AFTER_SUCCESS_NS);
  }

  @Override
  public void close() {
    worker.close();
  }
}

package dev.orderpipe.benchmarks.aeron;

import dev.orderpipe.workload.generator.GeneratedRequest;
import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.logbuffer.BufferClaim;
import java.util.concurrent.TimeUnit;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.AgentInvoker;
import org.jspecify.annotations.Nullable;

/** The gateways' cluster sessions. Each has its own egress port; they share one publication. */
final class PeerSessions {
  private static final int MAX_EGRESS_POLLS = 32;
  private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

  private final AeronCluster[] sessions;
  private final BufferClaim claim = new BufferClaim();
  private final @Nullable AgentInvoker driver;
  private final Aeron aeron;

  PeerSessions(String aeronDirectory, PeerOptions options, EgressListener listener) {
    sessions = new AeronCluster[options.sessionCount];
    driver = EmbeddedDriver.launchDriver(aeronDirectory, options);
    aeron =
        Aeron.connect(
            new Aeron.Context()
                .aeronDirectoryName(aeronDirectory)
                .useConductorAgentInvoker(true)
                .driverAgentInvoker(driver)
                .errorHandler(Throwable::printStackTrace));
    AeronEndpoints endpoints = options.getEndpoints();
    String channel = endpoints.getChannel(AeronEndpoints.LOAD_INDEX);
    for (int index = 0; index < sessions.length; index++) {
      sessions[index] =
          AeronCluster.connect(
              new AeronCluster.Context()
                  .aeron(aeron)
                  .agentInvoker(driver)
                  .idleStrategy(options.createIdleStrategy())
                  .messageTimeoutNs(CONNECT_TIMEOUT_NS)
                  // The default, two heartbeat timeouts, can expire during an election.
                  .newLeaderTimeoutNs(CONNECT_TIMEOUT_NS)
                  .isIngressExclusive(false)
                  .ingressChannel(channel)
                  .ingressEndpoints(endpoints.formatIngressEndpoints())
                  .egressChannel(channel + "|endpoint=" + endpoints.getEgress(index))
                  .egressListener(listener));
    }
  }

  int getLeaderMemberId() {
    return sessions[0].leaderMemberId();
  }

  boolean agreeOnLeader() {
    for (AeronCluster session : sessions) {
      if (session.leadershipTermId() != sessions[0].leadershipTermId()) {
        return false;
      }
    }
    return true;
  }

  /** Returns false under back pressure. */
  boolean trySend(long number, GeneratedRequest request) {
    if (sessions[request.getGatewayId() % sessions.length].tryClaim(Messages.REQUEST_LENGTH, claim)
        < 0) {
      return false;
    }
    MutableDirectBuffer message = claim.buffer();
    int offset = claim.offset() + AeronCluster.SESSION_HEADER_LENGTH;
    message.putLong(offset + Messages.NUMBER_OFFSET, number);
    message.putLong(offset + Messages.ACCOUNT_OFFSET, request.getAccount());
    message.putLong(offset + Messages.QUANTITY_OFFSET, request.getQuantity());
    message.putLong(offset + Messages.PRICE_OFFSET, request.getPrice());
    message.putLong(offset + Messages.ORDER_KEY_OFFSET, request.getOrderKey());
    message.putInt(
        offset + Messages.TYPE_OFFSET,
        switch (request.getType()) {
          default ->
              throw new IllegalArgumentException(
                  "the peer has no request type " + request.getType());
          case ORDER -> Messages.TYPE_ORDER;
          case CANCEL -> Messages.TYPE_CANCEL;
          case DEPOSIT -> Messages.TYPE_DEPOSIT;
        });
    claim.commit();
    return true;
  }

  /** Runs the driver, passes replies to the listener, and returns the work count. */
  int pollReplies() {
    int workCount = aeron.conductorAgentInvoker().invoke() + (driver == null ? 0 : driver.invoke());
    for (AeronCluster session : sessions) {
      for (int polls = 0; polls < MAX_EGRESS_POLLS && session.pollEgress() > 0; polls++) {
        workCount++;
      }
    }
    return workCount;
  }
}

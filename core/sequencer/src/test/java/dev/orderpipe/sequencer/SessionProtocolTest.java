package dev.orderpipe.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.control.RelayedEncoder;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.sequencer.FakeChain.Stamp;
import dev.orderpipe.simulatedio.SimulatedPartition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SessionProtocolTest {
  private final TestCluster cluster = new TestCluster();
  private final NodeId leader = cluster.waitForLeader();
  private final TestClient gateway = cluster.openClient(1);
  private final List<Stamp> stamps = cluster.chains.getFirst().stamps;

  SessionProtocolTest() throws IOException {}

  @Test
  void reportsGapAndStampsRetransmissionOnce() {
    gateway.sendRequests(0, 2);
    gateway.sendRequests(3, 1);
    assertThat(gateway.status.gap()).isOne();
    assertThat(gateway.status.nextRequestNumber()).isEqualTo(2);

    gateway.sendRequests(1, 3);
    assertThat(stamps).map(Stamp::requestNumber).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void reportsGapToEmptyMessageOnlyIfTailWasLost() {
    gateway.sendRequests(0, 2);
    gateway.sendRequests(2, 0);
    assertThat(gateway.status.gap()).isZero();

    gateway.sendRequests(3, 0);
    assertThat(gateway.status.gap()).isOne();
  }

  @Test
  void fencesOlderSessionOfGateway() throws IOException {
    TestClient successor = cluster.openClient(1);

    gateway.sendRequests(0, 5);
    successor.sendRequests(0, 1);

    assertThat(gateway.status.sessionNumber()).isGreaterThan(gateway.sessionNumber);
    assertThat(stamps).hasSize(1);
  }

  /** The leader receives all three messages in one cycle, so they could share a batch. */
  @Test
  void stampsNoQueuedRequestAfterItsRevocation() throws IOException {
    TestClient operator = cluster.openClient(Principals.OPERATOR);
    TestClient other = cluster.openClient(2);
    operator.waitTime = Duration.ofMillis(1);
    gateway.waitTime = Duration.ofMillis(1);
    other.waitTime = Duration.ofMillis(1);

    cluster.getMember(leader).process().pause();
    operator.sendKeyChange(new KeyChange(KeyChange.Action.REVOKE, 1, 0, ""));
    gateway.sendRequests(0, 2);
    other.sendRequests(0, 1);
    cluster.getMember(leader).process().resume();
    cluster.simulation.runFor(Duration.ofMillis(50));

    assertThat(stamps).map(Stamp::sessionId).containsExactly(operator.sessionId, 2);
  }

  @Test
  void relaysThroughFollower() throws IOException {
    cluster.simulation.getNetwork().partition("client-2", leader.toString());

    new TestClient(cluster.simulation, 2, leader.getPeer(0)).sendRequests(0, 2);

    assertThat(stamps).map(Stamp::sessionId).containsExactly(2, 2);
  }

  @Test
  void dropsRelayedMessageWithInvalidPrincipal() {
    NodeId follower = leader.getPeer(0);
    cluster.getMember(follower).process().crash();
    Transport transport =
        SimulatedPartition.SMALLEST_DATAGRAMS.createNode(cluster.simulation, follower).transport();
    Buffer message = new Buffer(RelayedEncoder.BLOCK_LENGTH);
    new RelayedEncoder()
        .wrap(message, 0)
        .innerType(MessageType.SESSION_STATUS.getCode())
        .principal(Principals.CLIENT_COUNT);

    transport.getOutbox(leader).append(MessageType.RELAYED, message, 0, message.capacity());
    transport.flush();
    gateway.sendRequests(0, 1);

    assertThat(cluster.getMember(leader).process().getMetrics().getValues())
        .containsEntry("sequencer_invalid_messages_total", 1L);
    assertThat(stamps).hasSize(1);
  }

  @Test
  void continuesSessionInNextView() {
    gateway.sendRequests(0, 2);
    long view = gateway.status.view();
    cluster.getMember(leader).process().crash();

    cluster.waitUntil(() -> gateway.status.view() > view);
    assertThat(gateway.status.nextRequestNumber()).isEqualTo(2);
    gateway.target = cluster.waitForLeader();
    gateway.sendRequests(0, 3);
    assertThat(stamps).map(Stamp::requestNumber).containsExactly(0L, 1L, 2L);
  }

  @Test
  void reportsTheAgeOfASessionAfterARestartOfAllMembers() throws IOException {
    long openNs = cluster.simulation.getNowNs();
    NodeId.getGroup(Role.SEQUENCER).forEach(id -> cluster.getMember(id).process().crash());
    cluster.simulation.runFor(Duration.ofSeconds(5));
    for (NodeId id : NodeId.getGroup(Role.SEQUENCER)) {
      cluster.restartMember(id);
    }
    gateway.target = cluster.waitForLeader();
    gateway.sendProbe(); // The restarted leader first verifies the gateway's address.
    gateway.sendProbe();

    assertThat(Duration.ofNanos(gateway.status.holderAgeNanos()))
        .isCloseTo(
            Duration.ofNanos(cluster.simulation.getNowNs() - openNs), Duration.ofMillis(100));
  }

  @Test
  void expiresOnlySilentOperatorSessions() throws IOException {
    TestClient silent = cluster.openClient(Principals.OPERATOR);
    TestClient active = cluster.openClient(Principals.OPERATOR);
    cluster.simulation.runFor(Duration.ofSeconds(16));
    active.sendProbe();
    cluster.simulation.runFor(Duration.ofSeconds(16));

    List.of(silent, active, gateway).forEach(client -> client.sendRequests(0, 1));

    assertThat(stamps).map(Stamp::sessionId).containsExactly(active.sessionId, gateway.sessionId);
  }

  @Test
  void ignoresRequestsForSessionOfAnotherPrincipal() throws IOException {
    TestClient other = cluster.openClient(2);
    other.sessionId = gateway.sessionId;
    other.sessionNumber = gateway.sessionNumber;

    other.sendRequests(0, 5);
    gateway.sendRequests(0, 1);

    assertThat(stamps).hasSize(1);
  }

  @Test
  void logsNothingForRandomMessages() {
    long sequence = cluster.getMember(leader).service().getStatus().appliedSequence();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 480; i++) {
      byte[] body = new byte[i / 4];
      random.nextBytes(body);
      Buffer message = new Buffer(body);
      if (body.length >= Short.BYTES && random.nextBoolean()) {
        message.putShort(0, (short) gateway.sessionId);
      }
      gateway.target = random.nextBoolean() ? leader : leader.getPeer(0);
      gateway.sendMessage(MessageType.fromCode(1 + i % 4), message);
    }

    assertThat(cluster.getMember(leader).service().getStatus().appliedSequence())
        .isEqualTo(sequence);
  }

  @Test
  void signalsLowDiskOfBothFollowers() {
    for (int i = 0; i < 2; i++) {
      cluster
          .getMember(leader.getPeer(i))
          .data()
          .setCapacityBytes(TestCluster.SETTINGS.minFreeDiskBytes());
    }

    cluster.waitUntil(() -> gateway.status.lowDisk() != 0);
    assertThat(gateway.status.available()).isOne();
  }
}

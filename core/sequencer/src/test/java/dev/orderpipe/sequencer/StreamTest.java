package dev.orderpipe.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.sequencer.FakeChain.Stamp;
import dev.orderpipe.simulatedio.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamTest {
  /** One batch each, which is several times the capacity of the ring. */
  private static final int REQUEST_COUNT = 150;

  private final TestCluster cluster = new TestCluster();
  private final NodeId leader = cluster.waitForLeader();
  private final TestClient gateway = cluster.openClient(1);
  private final List<FakeChain> chains = cluster.chains;
  private final List<Stamp> stamps = chains.getFirst().stamps;

  StreamTest() throws IOException {}

  @Test
  void neverWaitsForSlowestReplica() {
    chains.get(2).consuming = false;
    sendSingleRequests();

    assertThat(stamps).hasSize(REQUEST_COUNT);
  }

  @Test
  void stopsOneWindowBeyondSecondFastestReplica() {
    chains.get(1).consuming = false;
    chains.get(2).consuming = false;
    sendSingleRequests();
    assertThat(stamps).hasSize(TestCluster.SETTINGS.getWindowSize().batches());

    chains.get(1).consuming = true;
    cluster.waitUntil(() -> stamps.size() == REQUEST_COUNT);
  }

  @Test
  void renewsCreditWithoutProbe() {
    long initialLimit = gateway.status.requestLimit();
    for (long number = 0; number < initialLimit; number += 128) {
      gateway.sendRequests(number, 128);
    }

    assertThat(gateway.status.requestLimit()).isGreaterThan(initialLimit);
  }

  @Test
  void replaysEqualStampsAfterRewindAndContinues() {
    List<Stamp> original = sendRequestsAndRewind();

    gateway.sendRequests(REQUEST_COUNT, 1);
    cluster.waitUntil(() -> stamps.size() > REQUEST_COUNT);

    assertThat(stamps.subList(0, REQUEST_COUNT)).isEqualTo(original);
  }

  @Test
  void finishesReplayAfterLeaderCrash() {
    List<Stamp> original = sendRequestsAndRewind();
    cluster.waitUntil(() -> stamps.size() > REQUEST_COUNT / 2);

    cluster.getMember(leader).process().crash();
    cluster.waitUntil(() -> stamps.size() == REQUEST_COUNT);

    assertThat(stamps).isEqualTo(original);
  }

  @Test
  void emitsFromMemberThatMissedReplay() throws IOException {
    NodeId follower = leader.getPeer(0);
    cluster.getMember(follower).process().crash();
    sendRequestsAndRewind();
    cluster.waitUntil(() -> stamps.size() == REQUEST_COUNT);
    assertThat(getStatus(leader).ejections())
        .containsExactly(new NodeStatus.Ejection(follower, "silence"));

    cluster.restartMember(follower);
    cluster.waitUntil(() -> getStatus(leader).ejections().isEmpty());
    // The readmission must reach the replica before the loss, or the request waits for its repair.
    cluster.simulation.runFor(Duration.ofMillis(5));
    cluster.simulation.getNetwork().setLinkLoss(leader.toString(), "order-1", 1);
    cluster.simulation.getNetwork().setLinkLoss(leader.getPeer(1).toString(), "order-1", 1);
    gateway.sendRequests(REQUEST_COUNT, 1);

    assertThat(stamps).hasSize(REQUEST_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysOnlyRetainedLogAfterRestartWithOldRewindEntry(boolean hasResumePoint)
      throws IOException {
    cluster.simulation.runFor(TestCluster.SETTINGS.checkpointInterval());
    cluster.waitUntil(() -> chains.getFirst().checkpointIndex > 0);
    long trimIndex = chains.getFirst().checkpointIndex;
    chains.forEach(chain -> chain.state = ReplicaState.EMPTY);
    cluster.waitUntil(() -> chains.getFirst().epoch == 2);
    chains.forEach(chain -> chain.reportingCheckpoints = true);
    cluster.simulation.runFor(TestCluster.SETTINGS.checkpointInterval().plusSeconds(2));

    for (NodeId member : NodeId.getGroup(Role.SEQUENCER)) {
      cluster.getMember(member).process().crash();
      if (!hasResumePoint) {
        SimulatedDisk disk = cluster.getMember(member).data();
        disk.flipBit(
            "log-base", disk.readFileIfExists("log-base", 1 << 20).orElseThrow().length - 1);
      }
      cluster.restartMember(member);
    }
    gateway.target = cluster.waitForLeader();
    long lastIndex = getStatus(gateway.target).appliedSequence();
    gateway.sendRequests(0, 1);

    cluster.waitUntil(() -> stamps.size() == 1);
    assertThat(
            cluster
                .getMember(gateway.target)
                .process()
                .getMetrics()
                .getValues()
                .get("sequencer_replayed_batches_total"))
        .isEqualTo(hasResumePoint ? 0 : lastIndex - trimIndex);
  }

  @Test
  void abdicatesWithoutPathToStage() {
    for (NodeId replica : NodeId.getGroup(Role.RISK)) {
      cluster.simulation.getNetwork().partition(leader.toString(), replica.toString());
    }

    cluster.waitUntil(() -> !getStatus(leader).leader());

    assertThat(getStatus(cluster.waitForLeader()).ejections()).isEmpty();
  }

  private List<Stamp> sendRequestsAndRewind() {
    sendSingleRequests();
    List<Stamp> original = List.copyOf(stamps);
    chains.forEach(chain -> chain.state = ReplicaState.EMPTY);
    cluster.waitUntil(() -> chains.getFirst().epoch == 2);
    return original;
  }

  private void sendSingleRequests() {
    for (int number = 0; number < REQUEST_COUNT; number++) {
      gateway.sendRequests(number, 1);
    }
  }

  private NodeStatus getStatus(NodeId member) {
    return cluster.getMember(member).service().getStatus();
  }
}

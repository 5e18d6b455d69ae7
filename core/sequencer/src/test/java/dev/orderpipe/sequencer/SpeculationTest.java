package dev.orderpipe.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.sequencer.FakeChain.Stamp;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpeculationTest {
  private final TestCluster cluster = new TestCluster(TestCluster.LINK, /* speculates= */ true);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();
  private final NodeId leader = cluster.waitForLeader();
  private final NodeId follower = leader.getPeer(0);

  SpeculationTest() throws IOException {}

  /** Only that follower serves the order replica, so the other streams cannot outvote its own. */
  @Test
  void aFollowerReplacesALostSpeculativeEntryByTheCommittedOne() throws IOException {
    TestClient first = cluster.openClient(1);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.chains.forEach(chain -> chain.consuming = false);
    List<Stamp> speculativeStamps = getChain(leader).stamps;
    getChain(leader).consuming = true;
    String orderReplica = NodeId.of(Role.ORDER, follower.replicaIndex()).toString();
    network.setInboundLoss(orderReplica, 1);

    setDisksStalled(true);
    network.setLinkLoss(leader.toString(), leader.getPeer(1).toString(), 1);
    first.sendRequests(0, 1);
    assertThat(speculativeStamps).as("emitted before any write").hasSize(1);
    cluster.getMember(leader).process().crash();
    cluster.getMember(leader).data().losePower();
    network.setLinkLoss(leader.toString(), leader.getPeer(1).toString(), 0);
    network.isolate(follower.toString());
    setDisksStalled(false);
    cluster.restartMember(leader);
    cluster.simulation.runFor(Duration.ofSeconds(3));

    network.heal();
    network.setLinkLoss(leader.toString(), orderReplica, 1);
    network.setLinkLoss(leader.getPeer(1).toString(), orderReplica, 1);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.chains.forEach(chain -> chain.consuming = true);
    cluster.openClient(2).sendRequests(0, 2);
    List<Stamp> stamps = getChain(follower).stamps;
    cluster.waitUntil(() -> stamps.size() >= 2);

    assertThat(stamps).hasSize(2).doesNotContain(speculativeStamps.getFirst());
  }

  private FakeChain getChain(NodeId member) {
    return cluster.chains.get(member.replicaIndex());
  }

  private void setDisksStalled(boolean isStalled) {
    for (NodeId member : NodeId.getGroup(Role.SEQUENCER)) {
      cluster.getMember(member).data().setStalled(isStalled);
    }
  }
}

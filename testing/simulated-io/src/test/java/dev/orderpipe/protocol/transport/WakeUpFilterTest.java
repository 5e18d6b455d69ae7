package dev.orderpipe.protocol.transport;

import static dev.orderpipe.protocol.transport.TestEndpoint.createAddress;
import static dev.orderpipe.protocol.transport.WakeUpFilter.MAX_DEFERRAL_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WakeUpFilterTest {
  private static final NodeId ORDER = NodeId.of(Role.ORDER, 0);
  private static final NodeId RISK = NodeId.of(Role.RISK, 0);
  private static final NodeId REPLY = NodeId.of(Role.REPLY, 0);
  private static final long TIMER_NS = 1;

  private final Simulation simulation = new Simulation(1);
  private final Environment environment = simulation.createProcess("receiver");
  private TestEndpoint receiver = new TestEndpoint(environment, RISK);

  @Test
  void defersUntilTheNextRoundIsOverdue() {
    getFilter().enable();
    receiveMessage(ORDER, MessageType.BATCH);
    assertThat(runCycle()).isEqualTo(getNowNs() + MAX_DEFERRAL_NS);
    assertThat(receiver.socket.wakeUpSources).containsExactly(createAddress(ORDER.index()));

    simulation.runFor(Duration.ofNanos(MAX_DEFERRAL_NS));
    receiveMessage(ORDER, MessageType.MARKS);
    assertThat(runCycle()).isEqualTo(TIMER_NS);
    assertThat(receiver.socket.wakeUpSources).isEmpty();
  }

  @Test
  void defersNothingUnlessEnabled() {
    receiveMessage(ORDER, MessageType.BATCH);
    assertThat(runCycle()).isEqualTo(TIMER_NS);
    assertThat(receiver.socket.wakeUpSources).isEmpty();
  }

  @Test
  void defersNothingDuringARepair() {
    getFilter().enable();
    receiveMessage(REPLY, MessageType.NAK);
    receiveMessage(ORDER, MessageType.BATCH);
    assertThat(runCycle()).isEqualTo(TIMER_NS);

    simulation.runFor(Duration.ofSeconds(1));
    receiveMessage(ORDER, MessageType.BATCH);
    assertThat(runCycle()).isGreaterThan(getNowNs());
  }

  @Test
  void wakesUpASequencerForBothPeers() {
    receiver = new TestEndpoint(environment, NodeId.of(Role.SEQUENCER, 1));
    getFilter().enable();
    receiveMessage(NodeId.of(Role.SEQUENCER, 0), MessageType.LOG_REPLICATE);
    runCycle();
    assertThat(receiver.socket.wakeUpSources)
        .containsExactlyInAnyOrder(createAddress(0), createAddress(2));
  }

  private WakeUpFilter getFilter() {
    return receiver.transport.getWakeUpFilter();
  }

  private long getNowNs() {
    return environment.getClock().getMonotonicNs();
  }

  private void receiveMessage(NodeId sender, MessageType type) {
    receiver.socket.waitingDatagrams.add(
        new TestEndpoint(simulation, sender).createDatagram(receiver.transport.getNode(), type));
    receiver.transport.poll(getFilter());
  }

  /** Returns the deadline of the wait that follows. */
  private long runCycle() {
    getFilter().deferUntil(getFilter().getRoundEndNs(), getNowNs());
    return getFilter().filterDeadline(TIMER_NS);
  }
}

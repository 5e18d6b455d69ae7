package dev.orderpipe.node.memory;

import static dev.orderpipe.node.memory.MemoryBudgetTest.createSpareBudget;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A spare runs two nodes, and then takes the rest of their chain. All times are simulated. */
class BudgetMonitorTest implements Agent {
  private static final MemoryBudget INITIAL = createSpareBudget("order-1", "risk-1");
  private static final MemoryBudget LOWERED =
      createSpareBudget("sequencer-1", "order-1", "risk-1", "reply-1");
  private static final Duration THREE_CHECKS = Duration.ofSeconds(27);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("node");
  private MemoryBudget budget = INITIAL;
  private final BudgetMonitor monitor =
      new BudgetMonitor(NodeId.of(Role.ORDER, 0), INITIAL, () -> budget, process);
  private List<NodeStatus.Ejection> ejections = List.of();
  private long nextDeadlineNs;

  @BeforeEach
  void startNode() {
    process.start(
        monitor.monitorNode(
            this,
            () -> new NodeStatus(true, false, true, 1, 1, 0, new TreeMap<>(), ejections, "")));
  }

  @Test
  void lowersTheCapacityAndNeverRaisesIt() {
    runWithBudget(INITIAL);
    assertThat(monitor.getTableCapacity()).isGreaterThan(LOWERED.getUndatedIdCapacity());

    runWithBudget(LOWERED);
    runWithBudget(INITIAL);
    assertThat(monitor.getTableCapacity()).isEqualTo(LOWERED.getUndatedIdCapacity());
  }

  @Test
  void exitsOnlyWhenTheIndexExceedsItsNewCap() {
    setIndexMemory(LOWERED.getIndexMemoryBytes());
    runWithBudget(LOWERED);

    setIndexMemory(LOWERED.getIndexMemoryBytes() + 1);
    assertThatThrownBy(() -> runWithBudget(LOWERED))
        .hasStackTraceContaining("order-1 must restart");
  }

  @Test
  void postponesTheExitWhileAPeerIsEjected() {
    setIndexMemory(INITIAL.getIndexMemoryBytes());
    ejections = List.of(new NodeStatus.Ejection(NodeId.of(Role.ORDER, 1), "silence"));
    runWithBudget(LOWERED);

    ejections = List.of();
    assertThatThrownBy(() -> runWithBudget(LOWERED))
        .hasStackTraceContaining("order-1 must restart");
  }

  @Override
  public int doWork(long nowNs) {
    nextDeadlineNs = nowNs + Duration.ofMillis(100).toNanos();
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return nextDeadlineNs;
  }

  private void runWithBudget(MemoryBudget newBudget) {
    budget = newBudget;
    simulation.runFor(THREE_CHECKS);
  }

  private void setIndexMemory(long bytes) {
    process.getMetrics().register(BudgetMonitor.INDEX_MEMORY_METRIC).set(bytes);
  }
}

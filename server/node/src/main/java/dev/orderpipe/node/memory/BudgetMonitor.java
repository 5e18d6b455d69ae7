package dev.orderpipe.node.memory;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers a running node's budget when its machine takes more slots. A risk replica reports the new
 * capacity. A request index cannot return memory, so its node exits, and is restarted, once it has
 * taken more than its new cap.
 */
public final class BudgetMonitor {
  static final String INDEX_MEMORY_METRIC = "index_locator_resident_bytes";

  private static final Logger LOG = LoggerFactory.getLogger(BudgetMonitor.class);

  /** The replicas of a group check in turn, so that each learns of another's exit first. */
  private static final long TIME_SLICE_NS = TimeUnit.SECONDS.toNanos(3);

  private final NodeId self;
  private final Environment environment;
  private final Worker.Task<MemoryBudget> budgetReader;
  private final Worker worker;
  private final long initialIndexBytes;
  private long indexBytes;
  private volatile long tableCapacity;
  private long nextCheckNs;
  private boolean reading;

  /** {@code budgetReader} computes the budget from the slots that the machine has at that time. */
  public BudgetMonitor(
      NodeId self,
      MemoryBudget initial,
      Worker.Task<MemoryBudget> budgetReader,
      Environment environment) {
    this.self = self;
    this.environment = environment;
    this.budgetReader = budgetReader;
    worker = environment.createWorker("memory-budget", Environment.Priority.BACKGROUND);
    initialIndexBytes = initial.getIndexMemoryBytes();
    indexBytes = initialIndexBytes;
    tableCapacity = selectCapacity(initial);
  }

  /** Returns the undated IDs of an order replica, or the open orders of a risk replica. */
  public long getTableCapacity() {
    return tableCapacity;
  }

  /** Returns an agent that runs {@code node} and this monitor, and throws if the node must exit. */
  public Agent monitorNode(Agent node, Supplier<NodeStatus> status) {
    return new Agent() {
      @Override
      public int doWork(long nowNs) {
        if (nowNs >= nextCheckNs) {
          nextCheckNs =
              nowNs
                  + environment.getClock().getAlignedDelayNs(NodeId.GROUP_SIZE * TIME_SLICE_NS)
                  + self.replicaIndex() * TIME_SLICE_NS;
          checkIndexMemory(status);
          readBudget();
        }
        return node.doWork(nowNs);
      }

      // The node's heartbeats are far more frequent than the checks.
      @Override
      public long getNextDeadlineNs() {
        return node.getNextDeadlineNs();
      }
    };
  }

  private void readBudget() {
    if (!reading) {
      reading = true;
      worker.submit(
          budgetReader,
          this::lowerBudget,
          failure -> {
            reading = false;
            LOG.warn("Cannot read the slots of this machine: {}", failure.toString());
          });
    }
  }

  private void lowerBudget(MemoryBudget budget) {
    reading = false;
    if (budget.getIndexMemoryBytes() < indexBytes || selectCapacity(budget) < tableCapacity) {
      indexBytes = Math.min(indexBytes, budget.getIndexMemoryBytes());
      tableCapacity = Math.min(tableCapacity, selectCapacity(budget));
      LOG.info("This machine has taken more slots, and now has memory for {}", budget);
    }
  }

  private long selectCapacity(MemoryBudget budget) {
    return self.role() == Role.ORDER
        ? budget.getUndatedIdCapacity()
        : budget.getOpenOrderCapacity();
  }

  private void checkIndexMemory(Supplier<NodeStatus> status) {
    if (indexBytes == initialIndexBytes) {
      return;
    }

    long usedBytes = environment.getMetrics().register(INDEX_MEMORY_METRIC).get();
    if (usedBytes > indexBytes && hasTwoActivePeers(status.get())) {
      throw new IllegalStateException(
          "%s must restart: its request index has %d bytes, but the slots that this machine has taken leave it %d"
              .formatted(self, usedBytes, indexBytes));
    }
  }

  private boolean hasTwoActivePeers(NodeStatus status) {
    return status.available()
        && status.ejections().stream()
            .map(NodeStatus.Ejection::node)
            .noneMatch(node -> node.role() == self.role() && !node.equals(self));
  }
}

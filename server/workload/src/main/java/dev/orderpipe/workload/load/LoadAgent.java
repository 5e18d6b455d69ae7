package dev.orderpipe.workload.load;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.workload.check.ControlLog;
import dev.orderpipe.workload.check.DecisionLookup;
import dev.orderpipe.workload.check.PromiseViolationException;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.latency.LatencyRecorder;
import dev.orderpipe.workload.send.GatewayGroup;
import dev.orderpipe.workload.send.RequestSource;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A whole checked run on one thread, for the simulator: the deterministic counterpart of {@link
 * LoadRun}. {@link #doWork} throws {@link PromiseViolationException} at the first wrong answer.
 */
public final class LoadAgent implements Agent {
  private final GatewayGroup gateways;
  private final LoadState state;
  private final CheckedLoad load;
  private final Queue<RequestSource> steps = new ArrayDeque<>();
  private @Nullable LoadSender sender;
  private boolean isAuditStarted;
  private @Nullable LoadResult result;

  /**
   * @param accesses those of the gateways from 1, in order
   * @param controls one per partition, which the caller extends as entries are committed. It adds a
   *     child's when its split is committed.
   */
  public LoadAgent(
      Environment environment,
      List<ClusterAccess> accesses,
      GatewaySettings settings,
      LoadPlan plan,
      Range accounts,
      List<ControlLog> controls,
      DecisionLookup lostDecisions)
      throws IOException {
    ClusterConfig config = accesses.getFirst().config();
    gateways = new GatewayGroup(environment, accesses, settings, plan.tick(), plan.sharesSockets());
    state = LoadState.create(plan, new Range(1, accesses.size()), accounts);
    load =
        new CheckedLoad(
            state,
            config,
            new LatencyRecorder(plan.warmUpSeconds(), plan.timeout(), _ -> {}),
            gateways::getPartitionMap,
            controls,
            lostDecisions);
    steps.addAll(load.createSetup(gateways));
  }

  @Override
  public int doWork(long nowNs) {
    RequestSource step = steps.peek();
    if (step != null) {
      gateways.setSource(step);
    }
    int workCount = gateways.doWork(nowNs) + load.checkAnswers(gateways);
    if (step != null && step.isFinished()) {
      steps.remove();
      workCount++;
    }
    return steps.isEmpty() && advanceRun(nowNs) ? workCount + 1 : workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return gateways.getNextDeadlineNs();
  }

  /** Makes the check demand this limit of open orders, unless the configured one is lower. */
  public void setMemoryLimit(int partition, long maxOpenOrders) {
    load.setMemoryLimit(partition, maxOpenOrders);
  }

  /** For a caller that changes controls during the run, and checks every decision in the log. */
  public void disableModel() {
    load.disableModel();
  }

  public GatewayGroup getGateways() {
    return gateways;
  }

  /** Returns whether the accounts are set up and the schedule has started. */
  public boolean hasStarted() {
    return sender != null;
  }

  public long getDecidedCount() {
    return sender == null ? 0 : sender.getDecidedCount();
  }

  public long getRefusedCount() {
    return sender == null ? 0 : sender.getRefusedCount();
  }

  /** Skips the rest of the schedule. Requests that were sent are still resolved and checked. */
  public void stop() {
    state.history().endEarly();
  }

  /** Returns the result once every request is resolved and the final audit has passed. */
  public Optional<LoadResult> getResult() {
    return Optional.ofNullable(result);
  }

  private boolean advanceRun(long nowNs) {
    if (sender == null) {
      sender =
          new LoadSender(state, gateways, SenderRouting.createOnlyCursor(state.workload()), nowNs);
      steps.add(sender);
    } else if (!state.history().isComplete() || result != null) {
      return false;
    } else if (isAuditStarted) {
      if (!load.tryFinishAudit()) {
        return false;
      }
      result = load.finishRun();
    } else {
      isAuditStarted = true;
      steps.addAll(load.createAudit(gateways));
    }
    return true;
  }
}

package dev.orderpipe.chaos;

import dev.orderpipe.chaos.fault.FaultSwitches;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.workload.generator.TrafficProfile;
import java.util.ArrayList;
import java.util.List;

/** The list of fault scenarios. */
public final class Scenarios {
  public static final List<ChaosScenario> ALL = createScenarios();

  private Scenarios() {}

  private static List<ChaosScenario> createScenarios() {
    List<ChaosScenario> all = new ArrayList<>();
    all.add(new ChaosScenario("no-fault", TimeBound.NO_PAUSE, ScenarioContext::holdFault));
    all.add(
        new ChaosScenario("replicas-killed", TimeBound.NO_PAUSE, ProcessScenarios::killReplicas));
    all.add(
        new ChaosScenario("replicas-paused", TimeBound.NO_PAUSE, ProcessScenarios::pauseReplicas));
    all.add(new ChaosScenario("leader-killed", LeaderFaults::killLeader));
    all.add(new ChaosScenario("leader-paused", LeaderFaults::pauseLeader));
    all.add(new ChaosScenario("leader-isolated", LeaderFaults::isolateLeader));
    all.add(new ChaosScenario("leader-disk-stalled", LeaderFaults::stallLeaderDisk));
    all.add(new ChaosScenario("partial-delivery", LeaderFaults::killLeaderAfterPartialDelivery));
    all.add(createSlowLeader("slow-leader-delay", FaultSwitches.Timing.SEND_DELAY, 40));
    all.add(createSlowLeader("slow-leader-jitter", FaultSwitches.Timing.SEND_JITTER, 60));
    all.add(createSlowLeader("slow-leader-processor", FaultSwitches.Timing.CYCLE_DELAY, 20));
    all.add(createSlowLeader("slow-leader-disk", FaultSwitches.Timing.DISK_DELAY, 20));
    all.add(new ChaosScenario("leader-clock-ahead", TimingFaults::advanceLeaderClock));
    for (PacketLoss loss : PacketLoss.values()) {
      all.add(
          new ChaosScenario(
              loss + "-leader", context -> loss.injectLoss(context, context.awaitLeader())));
      for (Role role : Role.ALL) {
        all.add(
            new ChaosScenario(
                loss + "-" + role,
                context -> loss.injectLoss(context, context.selectNonLeader(role))));
      }
    }
    all.add(
        new ChaosScenario(
            "rejoin",
            TimeBound.NO_PAUSE,
            TrafficProfile.OPEN_ORDERS,
            DiskScenarios::rejoinRiskReplica));
    for (Role role : Role.ALL) {
      all.add(
          new ChaosScenario(
              "majority-lost-" + role,
              TimeBound.OUTAGE,
              context -> ProcessScenarios.killMajority(context, role)));
    }
    all.add(new ChaosScenario("power-loss-one", ProcessScenarios::rebootOneMachine));
    all.add(
        new ChaosScenario("power-loss-all", TimeBound.OUTAGE, ProcessScenarios::rebootAllMachines));
    all.add(new ChaosScenario("disk-old", DiskScenarios::restoreOldDisk));
    all.add(new ChaosScenario("disk-empty", DiskScenarios::eraseDisk));
    all.add(new ChaosScenario("disk-corrupt", DiskScenarios::corruptDisk));
    all.add(new ChaosScenario("disk-full-one", DiskScenarios::fillOneDisk));
    all.add(new ChaosScenario("disk-full-two", TimeBound.OUTAGE, DiskScenarios::fillTwoDisks));
    for (Role role : Role.STAGES) {
      all.add(
          new ChaosScenario(
              "wrong-decision-" + role,
              context -> ProcessScenarios.injectWrongDecision(context, role)));
    }
    all.add(new ChaosScenario("gateway-twice", DuplicateGateway::runGatewayTwice));
    return List.copyOf(all);
  }

  private static ChaosScenario createSlowLeader(
      String name, FaultSwitches.Timing fault, int milliseconds) {
    return new ChaosScenario(
        name, context -> TimingFaults.slowLeaderMachine(context, fault, milliseconds));
  }
}

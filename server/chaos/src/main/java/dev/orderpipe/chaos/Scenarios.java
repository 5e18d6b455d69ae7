package dev.orderpipe.chaos;

import dev.orderpipe.chaos.fault.FaultSwitches;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.workload.generator.TrafficProfile;
import java.util.ArrayList;
import java.util.List;

/** The list of fault scenarios. */
public final class Scenarios {
  public static final List<Scenario> ALL = createScenarios();

  private Scenarios() {}

  private static List<Scenario> createScenarios() {
    List<Scenario> all = new ArrayList<>();
    all.add(new Scenario("no-fault", TimeBound.NO_PAUSE, ScenarioContext::holdFault));
    all.add(new Scenario("replicas-killed", TimeBound.NO_PAUSE, ProcessFaults::killReplicas));
    all.add(new Scenario("replicas-paused", TimeBound.NO_PAUSE, ProcessFaults::pauseReplicas));
    all.add(new Scenario("leader-killed", LeaderFaults::killLeader));
    all.add(new Scenario("leader-paused", LeaderFaults::pauseLeader));
    all.add(new Scenario("leader-isolated", LeaderFaults::isolateLeader));
    all.add(new Scenario("leader-disk-stalled", LeaderFaults::stallLeaderDisk));
    all.add(new Scenario("partial-delivery", LeaderFaults::killLeaderAfterPartialDelivery));
    all.add(createSlowLeader("slow-leader-delay", FaultSwitches.Timing.SEND_DELAY, 40));
    all.add(createSlowLeader("slow-leader-jitter", FaultSwitches.Timing.SEND_JITTER, 60));
    all.add(createSlowLeader("slow-leader-processor", FaultSwitches.Timing.CYCLE_DELAY, 20));
    all.add(createSlowLeader("slow-leader-disk", FaultSwitches.Timing.DISK_DELAY, 20));
    all.add(new Scenario("leader-clock-ahead", TimingFaults::advanceLeaderClock));
    for (PacketLoss loss : PacketLoss.values()) {
      all.add(
          new Scenario(
              loss + "-leader", context -> loss.injectLoss(context, context.awaitLeader())));
      for (Role role : Role.ALL) {
        all.add(
            new Scenario(
                loss + "-" + role,
                context -> loss.injectLoss(context, context.selectNonLeader(role))));
      }
    }
    all.add(
        new Scenario(
            "rejoin",
            TimeBound.NO_PAUSE,
            TrafficProfile.OPEN_ORDERS,
            DiskFaults::rejoinRiskReplica));
    for (Role role : Role.ALL) {
      all.add(
          new Scenario(
              "majority-lost-" + role,
              TimeBound.OUTAGE,
              context -> ProcessFaults.killMajority(context, role)));
    }
    all.add(new Scenario("power-loss-one", ProcessFaults::rebootOneMachine));
    all.add(new Scenario("power-loss-all", TimeBound.OUTAGE, ProcessFaults::rebootAllMachines));
    all.add(new Scenario("disk-old", DiskFaults::restoreOldDisk));
    all.add(new Scenario("disk-empty", DiskFaults::eraseDisk));
    all.add(new Scenario("disk-corrupt", DiskFaults::corruptDisk));
    all.add(new Scenario("disk-full-one", DiskFaults::fillOneDisk));
    all.add(new Scenario("disk-full-two", TimeBound.OUTAGE, DiskFaults::fillTwoDisks));
    for (Role role : Role.STAGES) {
      all.add(
          new Scenario(
              "wrong-decision-" + role,
              context -> ProcessFaults.injectWrongDecision(context, role)));
    }
    all.add(new Scenario("gateway-twice", DuplicateGateway::runGatewayTwice));
    return List.copyOf(all);
  }

  private static Scenario createSlowLeader(
      String name, FaultSwitches.Timing fault, int milliseconds) {
    return new Scenario(
        name, context -> TimingFaults.slowLeaderMachine(context, fault, milliseconds));
  }
}

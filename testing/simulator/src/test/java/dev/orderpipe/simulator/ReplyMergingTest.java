package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.simulator.fault.FaultSchedules;
import dev.orderpipe.workload.latency.LatencyReport;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** 40 gateways, in rounds of 6 ms with about 10 sessions each. Every answer is checked. */
class ReplyMergingTest {
  private record ManyGatewaysScenario(Consumer<SimulatedCluster> schedule) implements Scenario {
    @Override
    public SimulatedCluster createCluster(Simulation simulation) throws IOException {
      return new SimulatedCluster(
          simulation,
          ClusterSpec.createForSmallMachines(/* gatewayCount= */ 40),
          GatewaySettings.DEFAULT,
          Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 2000));
    }

    @Override
    public void injectFaults(SimulatedCluster cluster) {
      new ProgressChecker(cluster).awaitFullMembership();
      cluster.getSimulation().runFor(Duration.ofSeconds(1));
      schedule.accept(cluster);
    }
  }

  enum ReplicaFault {
    CRASH,
    PAUSE,
    WRONG_DECISION
  }

  @Test
  void aGatewayGetsAboutOneDatagramForEachThatItSends() throws IOException {
    AtomicLong requestCount = new AtomicLong();
    AtomicLong replyCount = new AtomicLong();
    runScenario(
        1,
        cluster -> {
          String gateways = cluster.getLoadProcess().getName();
          String leader = cluster.findLeader(0).orElseThrow().getName();
          Simulation simulation = cluster.getSimulation();
          simulation
              .getNetwork()
              .setFilter(
                  (source, target, _) -> {
                    requestCount.addAndGet(
                        source.equals(gateways) && target.equals(leader) ? 1 : 0);
                    replyCount.addAndGet(
                        source.contains("reply") && target.equals(gateways) ? 1 : 0);
                    return true;
                  });
          simulation.runFor(Duration.ofMillis(500));
          simulation.getNetwork().setFilter((_, _, _) -> true);
        });
    assertThat(replyCount.get()).isBetween(requestCount.get() / 2, requestCount.get());
  }

  /** A gateway that misses a reply asks for it after 30 ms or more. */
  @ParameterizedTest
  @EnumSource
  void thePeersDeliverTheShareOfAFailedReplica(ReplicaFault fault) throws IOException {
    runScenario(
        2,
        cluster -> {
          long nakCount = getCount(cluster, "client_reply_naks_total");
          long timeoutCount = getCount(cluster, "reply_merge_timeouts_total");
          SimulatedNode replica = cluster.getGroup(0, Role.REPLY).getFirst();
          switch (fault) {
            case CRASH -> replica.crash();
            case PAUSE -> replica.getProcess().pause();
            case WRONG_DECISION ->
                cluster.getGroup(0, Role.RISK).getFirst().getObserver().setWrongDecisionArmed(true);
          }
          cluster.getSimulation().runFor(Duration.ofMillis(400));
          assertThat(getCount(cluster, "client_reply_naks_total")).isEqualTo(nakCount);
          // A wrong decision reaches the reply replica only if its copy arrives first.
          if (fault != ReplicaFault.WRONG_DECISION) {
            assertThat(getCount(cluster, "reply_merge_timeouts_total")).isGreaterThan(timeoutCount);
          }
          replica.getProcess().resume();
          replica.startIfDown();
        });
  }

  /** A reply replica on a small machine must wake up for its peers' digests. */
  @Test
  void mergedRepliesDoNotWaitForTheNextRound() throws IOException {
    Scenario withoutFaults = new ManyGatewaysScenario(_ -> {});
    AtomicLong medianMicros = new AtomicLong();
    new SeedRun(1)
        .execute(
            new Scenario() {
              @Override
              public SimulatedCluster createCluster(Simulation simulation) throws IOException {
                return withoutFaults.createCluster(simulation);
              }

              @Override
              public void injectFaults(SimulatedCluster cluster) {
                withoutFaults.injectFaults(cluster);
              }

              @Override
              public void checkLatency(LatencyReport latency) {
                medianMicros.set(latency.decidedLatency().p50Micros());
              }
            });

    assertThat(medianMicros.get()).isBetween(1L, 7500L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsEveryPromiseUnderRandomFaults(long seed) throws IOException {
    runScenario(seed, FaultSchedules::runRandomFaults);
  }

  private static void runScenario(long seed, Consumer<SimulatedCluster> schedule)
      throws IOException {
    assertThat(
            new SeedRun(seed)
                .execute(new ManyGatewaysScenario(schedule))
                .get("simulator_checked_answers_total"))
        .isPositive();
  }

  private static long getCount(SimulatedCluster cluster, String name) {
    return cluster.getCounts().getTotals().get(name);
  }
}

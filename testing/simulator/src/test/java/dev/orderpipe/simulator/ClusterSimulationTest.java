package dev.orderpipe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.simulator.fault.FaultSchedules;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run throws at the first violation. {@code scripts/simulate SEED} traces a seed. */
class ClusterSimulationTest {
  private static final int QUICK_SEED_COUNT = 15;

  static LongStream listQuickSeeds() {
    return LongStream.rangeClosed(1, QUICK_SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listQuickSeeds")
  @CsvFileSource(resources = "/regression-seeds.csv")
  void keepsEveryPromise(long seed) throws IOException {
    assertThat(new SeedRun(seed).execute().get("simulator_checked_answers_total")).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void meetsTheTimeBoundsOfASingleFault(SingleFaultScenario.Kind kind) throws IOException {
    Map<String, Long> counts = new SeedRun(1).execute(new SingleFaultScenario(kind));
    assertThat(counts.get("simulator_checked_answers_total")).isPositive();
  }

  @Test
  void sequencerWithAnOldDiskDoesNotRecoverFromAReplacedPeer() throws IOException {
    assertThat(new SeedRun(1).execute(new ForgottenFenceScenario()))
        .containsEntry("simulator_fenced_instances_total", 1L);
  }

  @ParameterizedTest
  @EnumSource
  void revertedSequencerLosesNoCommittedEntry(RevertedSequencerScenario.Absence absence)
      throws IOException {
    Map<String, Long> counts = new SeedRun(1).execute(new RevertedSequencerScenario(absence));

    assertThat(counts.get("log_contradicted_views_total")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oneWrongClockClosesNoDay(long seed) throws IOException {
    Map<String, Long> counts = new SeedRun(seed).execute(new ClockScenario());

    assertThat(counts.get("sequencer_closed_days_total")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void decidesABrokersRequestsLikeTheModelUnderFaults(long seed) throws IOException {
    assertThat(new SeedRun(seed).execute(new BrokerScenario())).containsKey("cash_order_ok");
  }

  @Test
  void dateChangesReachEveryReasonOfTheIdentityRule() throws IOException {
    Set<String> counterNames = new HashSet<>();
    for (long seed = 1; seed <= 4; seed++) {
      counterNames.addAll(new SeedRun(seed).execute(new DateChangeScenario()).keySet());
    }

    assertThat(
            List.of(
                Reason.ID_CONFLICT,
                Reason.ID_IN_USE,
                Reason.DAY_CLOSED,
                Reason.DAY_EXPIRED,
                Reason.DAY_NOT_STARTED,
                Reason.DAY_REQUIRED,
                Reason.ORDER_DAY_REQUIRED,
                Reason.POSSIBLE_DUPLICATE))
        .allMatch(reason -> counterNames.contains("simulator_" + reason + "_replies_total"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void servesWithoutPauseWhenNoMachineHasWholeChain(long seed) throws IOException {
    Map<String, Long> counts = new SeedRun(seed).execute(new BrokenChainsScenario());

    assertThat(counts.get("simulator_checked_answers_total")).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void recoversFromTheLossOfSpeculativeEntries(LostSpeculationScenario.Kind kind)
      throws IOException {
    Map<String, Long> counts = new SeedRun(2).execute(new LostSpeculationScenario(kind));

    assertThat(counts).containsKey("simulator_lost_batches_total");
  }

  @ParameterizedTest
  @EnumSource
  void avoidsASlowMachine(SlowMachineScenario.Kind kind) throws IOException {
    Map<String, Long> counts = new SeedRun(1).execute(new SlowMachineScenario(kind));

    assertThat(counts.get("simulator_checked_answers_total")).isPositive();
  }

  @Test
  void movesASlotAgainThatDoesNotCatchUp() throws IOException {
    assertThat(new SeedRun(1).execute(new SlowSpareScenario()))
        .containsEntry("simulator_fenced_instances_total", 2L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void handoverKeepsTheEntriesThatTheSuccessorLacks(long seed) throws IOException {
    Map<String, Long> counts = new SeedRun(seed).execute(new LossyHandoverScenario());

    assertThat(counts.get("log_slow_abdications_total")).isPositive();
  }

  @Test
  void movesEverySlotUnderLoad() throws IOException {
    assertThat(new SeedRun(1).execute(new MigrationScenario()))
        .containsEntry("simulator_fenced_instances_total", 12L);
  }

  @Test
  void replacesTheNodesOfSeveralPartitionsEvenly() throws IOException {
    assertThat(
            new SeedRun(1)
                .execute(new FleetScenario(/* partitionCount= */ 4))
                .get("simulator_fenced_instances_total"))
        .isPositive();
  }

  /** Seed 25 has 200 gateways, and the only follower is the target of loss probes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 25})
  void failsOverWithinOneSecondOnSmallMachines(long seed) throws IOException {
    Map<String, Long> counts = new SeedRun(seed).execute(new SmallMachineScenario());
    assertThat(counts.get("simulator_checked_answers_total")).isPositive();
  }

  @Test
  void seedDeterminesEveryCounter() throws IOException {
    Scenario scenario = new OverlappingFaultsScenario(FaultSchedules::runRandomFaults);
    assertThat(new SeedRun(2).execute(scenario)).isEqualTo(new SeedRun(2).execute(scenario));
  }
}

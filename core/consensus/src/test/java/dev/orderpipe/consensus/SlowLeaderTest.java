package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.state.ViewState;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All durations are simulated, so they do not depend on the machine. */
class SlowLeaderTest extends GroupScenario {
  private long firstView;

  @BeforeEach
  void setUp() throws IOException {
    startGroup(
        /* snapshotInterval= */ 50,
        LogSettings.createSmall(TestGroup.MAX_PAYLOAD_BYTES).withDetection(DetectionSettings.FAST));
    firstView = leader.log.getView();
    runLoad(500);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "10, 10", "20, 20", "40, 40", "0, 60"})
  void leaderWithADelayedLinkHandsOverOnce(int minDelayMillis, int maxDelayMillis) {
    setDelay(leader, minDelayMillis, maxDelayMillis);
    assertOneHandover();
  }

  @Test
  void jitterCausesAPromptHandoverAlthoughMostStatusesAreReordered() {
    setDelay(leader, 0, 60);

    for (int elapsedMillis = 0; elapsedMillis < 200; elapsedMillis++) {
      group.offerEntries(1);
      group.runForMillis(1);
    }

    assertThat(group.getLeader()).isSameAs(second);
    assertThat(leader.getCount("log_excess_delay_nanoseconds")).isGreaterThan(20_000_000);
  }

  @Test
  void saturatedLeaderKeepsItsViewUntilTheSaturationEnds() {
    setDelay(leader, 3, 3);
    for (int report = 0; report < 20; report++) {
      leader.log.recordSaturation();
      runLoad(100);
    }
    assertThat(leader.log.getView()).isEqualTo(firstView);
    assertOneHandover();
  }

  @Test
  void leaderThatBecomesSlowWithASurgeKeepsItsViewUntilTheSurgeEnds() {
    runLoad(1000);
    group.useFullSizeEntries();
    setDelay(leader, 2, 2);
    runHeavyLoad(2000);
    assertThat(second.log.isSlow(leader.replicaIndex)).isTrue();
    assertThat(leader.log.getView()).isEqualTo(firstView);

    runLoad(5000);
    assertThat(group.getLeader()).isSameAs(second);
  }

  @Test
  void leaderThatBecomesSlowUnderASteadyHeavyLoadHandsOver() {
    group.useFullSizeEntries();
    runHeavyLoad(2000);
    setDelay(leader, 2, 2);
    runHeavyLoad(1000);

    assertThat(group.getLeader()).isSameAs(second);
  }

  @Test
  void leaderWithASlowDiskHandsOverOnce() {
    leader.dataDisk.setLatency(Duration.ofMillis(4), Duration.ofMillis(6));
    assertOneHandover();
  }

  @Test
  void successorCopiesTheCommittedEntriesThatItLacks() {
    group.useFullSizeEntries();
    setDelay(leader, 8, 8);
    group.runForMillis(80);
    group.network.setFilter(
        (_, target, data) ->
            !target.equals(second.name)
                || !containsFullSizeEntry(data)
                || second.log.getView() > firstView);
    group.commitEntries(3);
    assertThat(second.log.getLastIndex()).isLessThan(group.history.getLastIndex());

    group.runUntil(second.log::isLeader);
    assertThat(second.log.getView()).isEqualTo(firstView + 1);
    assertGroupCommits();
  }

  @Test
  void copyOfTheInitialLogIsNoCongestion() {
    group.useFullSizeEntries();
    group.network.setLinkLoss(leader.name, third.name, 1);
    leader.dataDisk.setStalled(true);
    group.offerEntries(1);
    group.runUntil(() -> second.log.getLastIndex() > third.log.getLastIndex());

    leader.crash();
    group.runUntil(second.log::isLeader);

    assertThat(second.getCount("log_congestion_events_total")).isZero();
  }

  @Test
  void failoverAvoidsTheSlowFollower() {
    setDelay(second, 10, 10);
    runLoad(1000);
    assertThat(leader.log.getView()).isEqualTo(firstView);
    leader.process.pause();

    assertThat(group.runUntil(third.log::isLeader)).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void delayOfTwoMembersChangesNoView() {
    setDelay(leader, 5, 5);
    setDelay(second, 5, 5);
    runLoad(3000);

    assertThat(leader.log.getView()).isEqualTo(firstView);
  }

  @Test
  void severeDelayOverridesTheRulesAgainstFlapping() {
    setDelay(third, 5, 5);
    runLoad(500);
    group.network.heal();
    setDelay(leader, 5, 5);
    runLoad(500);
    group.network.heal();
    setDelay(second, 5, 5);
    runLoad(1000);
    assertThat(group.getLeader()).isSameAs(second);

    setDelay(second, 0, 60);
    runLoad(250);

    assertThat(group.getLeader()).isSameAs(third);
  }

  @Test
  void everyLeaderHandsOverForASevereDelayAlthoughItHasOverriddenBefore() {
    for (int round = 0; round < 10; round++) {
      TestMember current = group.getLeader();
      // A gradual increase is no silence.
      for (int delayMillis = 5; delayMillis <= 25; delayMillis += 5) {
        setDelay(current, delayMillis, delayMillis);
        runLoad(10);
      }
      runLoad(250);
      assertThat(current.log.isLeader()).as("round %d", round).isFalse();
      group.network.heal();
      runLoad(1500);
    }
  }

  @Test
  void intermittentDelayOfEveryLeaderCausesThreeHandovers() {
    for (int round = 0; round < 8; round++) {
      setDelay(group.getLeader(), 4, 4);
      runLoad(500);
      group.network.heal();
      runLoad(2500);
    }

    assertThat(
            group.members.stream()
                .mapToLong(member -> member.getCount("log_slow_abdications_total"))
                .sum())
        .isEqualTo(3);
  }

  @Test
  void longCycleOfANewLeaderChangesNoView() {
    leader.log.abdicate("a test");
    group.runUntil(second.log::isLeader);

    second.process.pause();
    group.runForMillis(40);
    second.process.resume();

    assertGroupCommits();
    assertThat(second.log.getView()).isEqualTo(firstView + 1);
  }

  @Test
  void severeDelayThatFollowsTheLeadershipStopsCausingHandovers() {
    delayEachLeader(/* delayMillis= */ 20, /* durationMillis= */ 3000);
    long settledView = second.log.getView();

    delayEachLeader(/* delayMillis= */ 20, /* durationMillis= */ 30_000);

    assertThat(second.log.getView()).isEqualTo(settledView);
  }

  @Test
  void delayThatFollowsTheLeadershipCausesOneHandover() {
    delayEachLeader(/* delayMillis= */ 5, /* durationMillis= */ 30_000);

    assertThat(second.log.getView()).isEqualTo(firstView + 1);
  }

  @Test
  void silentLeaderIsReplacedWithin30Milliseconds() {
    leader.process.pause();

    assertThat(group.runUntil(second.log::isLeader)).isLessThan(Duration.ofMillis(30));
  }

  private void assertOneHandover() {
    runLoad(1000);
    assertThat(group.getLeader()).isSameAs(second);
    assertThat(second.log.isSlow(leader.replicaIndex)).isTrue();
    runLoad(3000);
    group.network.heal();
    leader.dataDisk.setLatency(Duration.ZERO, Duration.ZERO);
    runLoad(2000);

    assertThat(second.log.isSlow(leader.replicaIndex)).isFalse();
    assertThat(second.log.getView()).isEqualTo(firstView + 1);
    assertGroupCommits();
  }

  private void delayEachLeader(int delayMillis, int durationMillis) {
    for (int elapsed = 0; elapsed < durationMillis; elapsed += 100) {
      group.network.heal();
      TestMember current = group.members.get(ViewState.getLeaderReplicaIndex(second.log.getView()));
      setDelay(current, delayMillis, delayMillis);
      runLoad(100);
    }
  }

  private void setDelay(TestMember member, int minMillis, int maxMillis) {
    group.network.setOutboundDelay(
        member.name, Duration.ofMillis(minMillis), Duration.ofMillis(maxMillis));
  }

  private void runHeavyLoad(int milliseconds) {
    for (int elapsed = 0; elapsed < milliseconds; elapsed++) {
      group.offerEntries(4);
      group.runForMillis(1);
    }
  }

  private void runLoad(int milliseconds) {
    for (int elapsed = 0; elapsed < milliseconds; elapsed += 10) {
      group.offerEntries(1);
      group.runForMillis(10);
    }
  }
}

package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All durations are simulated, so they do not depend on the machine. */
class FailureDetectionTest extends GroupScenario {
  private long firstView;

  @BeforeEach
  void setUp() throws IOException {
    startGroup(TestGroup.NO_SNAPSHOTS);
    firstView = leader.log.getView();
  }

  @Test
  void killedLeaderIsReplacedWithoutWaitingForTheTimeout() {
    leader.crash();
    assertThat(group.runUntil(second.log::isLeader)).isLessThan(Duration.ofMillis(30));
  }

  @Test
  void silentLeaderIsReplaced() {
    leader.process.pause();
    assertThat(group.runUntil(second.log::isLeader)).isLessThan(Duration.ofMillis(100));
    leader.process.resume();
    assertGroupCommits();
    assertThat(group.getLeader()).isSameAs(second);
  }

  @Test
  void silentLeaderIsReplacedAlthoughEveryTickOfTheFollowersIsLate() {
    group.commitEntries(1);
    leader.process.pause();
    for (int cycle = 0; cycle < 7; cycle++) {
      second.process.pause();
      third.process.pause();
      group.runForMillis(40);
      second.process.resume();
      third.process.resume();
      group.simulation.runFor(Duration.ofNanos(200_000));
    }

    assertThat(second.log.getView()).isGreaterThan(firstView);
  }

  @Test
  void leaderThatReceivesNothingIsReplaced() {
    group.network.setInboundLoss(leader.name, 1);
    assertThat(group.runUntil(second.log::isLeader)).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void leaderWithAStalledDiskAbdicates() {
    leader.dataDisk.setStalled(true);
    group.offerEntries(1);
    assertThat(group.runUntil(second.log::isLeader)).isLessThan(Duration.ofMillis(200));
    assertThat(leader.getCount("log_disk_abdications_total")).isEqualTo(1);
  }

  @Test
  void isolatedLeaderWithAStalledDiskStopsLeading() {
    leader.dataDisk.setStalled(true);
    group.network.isolate(leader.name);
    group.offerEntries(1);
    assertThat(group.runUntil(() -> !leader.log.isLeader())).isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "1, 0", "1, 2", "2, 0", "2, 1"})
  void oneBrokenLinkChangesNoView(int sourceReplicaIndex, int targetReplicaIndex) {
    group.network.setLinkLoss(
        group.members.get(sourceReplicaIndex).name, group.members.get(targetReplicaIndex).name, 1);
    group.runForMillis(1000);
    group.commitEntries(200);
    group.network.heal();
    assertGroupCommits();
    assertThat(leader.log.getView()).isEqualTo(firstView);
  }

  /** Each status postpones the tick, so none is due while entries follow each other closely. */
  @Test
  void endOfASteadyLoadIsNoPause() {
    runSteadyLoad(/* milliseconds= */ 3000);
    group.runForMillis(200);

    assertThat(group.getCount("log_resumptions_total")).isZero();
  }

  @Test
  void detectsAClockStepUnderASteadyLoad() {
    runSteadyLoad(/* milliseconds= */ 100);

    leader.process.setClockSkew(Duration.ofSeconds(5), /* rate= */ 1);
    runSteadyLoad(/* milliseconds= */ 2);

    assertThat(leader.getCount("log_resumptions_total")).isOne();
  }

  private void runSteadyLoad(int milliseconds) {
    for (int elapsed = 0; elapsed < milliseconds; elapsed++) {
      group.offerEntries(1);
      group.runForMillis(1);
    }
  }

  @Test
  void pauseOfAllMembersChangesNoView() {
    pauseAllMembers(/* milliseconds= */ 900);
    assertThat(leader.log.getView()).isEqualTo(firstView);
  }

  /** The leader may have resumed from a snapshot, and must not stamp its view's indexes again. */
  @Test
  void pauseOfAllMembersForOverOneSecondChangesTheViewOnce() {
    pauseAllMembers(/* milliseconds= */ 2000);
    assertThat(leader.log.getView()).isEqualTo(firstView + 1);
  }

  private void pauseAllMembers(long milliseconds) {
    group.members.forEach(member -> member.process.pause());
    group.runForMillis(milliseconds);
    second.process.resume();
    third.process.resume();
    group.runForMillis(30);
    leader.process.resume();
    group.runForMillis(1);
    assertGroupCommits();
  }

  @Test
  void timeoutAdaptsToGrowingPauses() {
    for (int pauseMillis : new int[] {50, 75, 120, 200, 300}) {
      group.commitEntries(1);
      leader.process.pause();
      group.runForMillis(pauseMillis);
      leader.process.resume();
    }
    assertGroupCommits();
    assertThat(leader.log.getView()).isEqualTo(firstView);
  }

  @Test
  void viewIsEstablishedAlthoughEverySyncExceedsTheInitialTimeout() {
    Duration latency = Duration.ofMillis(500);
    group.members.forEach(member -> member.dataDisk.setLatency(latency, latency));
    leader.crash();
    assertGroupCommits();
  }
}

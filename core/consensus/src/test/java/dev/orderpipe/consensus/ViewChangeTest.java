package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.NetworkConditions;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewChangeTest extends GroupScenario {
  @BeforeEach
  void setUp() throws IOException {
    startGroup(TestGroup.NO_SNAPSHOTS);
  }

  /** Each digit says which followers receive that entry: 0 none, 1 second, 2 third, 3 both. */
  @ParameterizedTest
  @CsvSource({"121212, 6", "212121, 6", "222222, 6", "312012, 3", "033333, 0"})
  void partlyDeliveredEntriesKeepTheirIndexesUpToTheFirstHole(String receivers, int keptCount) {
    group.useFullSizeEntries();
    int[] sentCounts = new int[3];
    group.network.setFilter(
        (source, target, data) -> {
          int bit = target.equals(second.name) ? 1 : 2;
          return !source.equals(leader.name)
              || !containsFullSizeEntry(data)
              || ((receivers.charAt(sentCounts[bit]++) - '0') & bit) != 0;
        });
    group.offerEntries(receivers.length());
    group.runUntil(() -> leader.log.getLastIndex() == 10 + receivers.length());
    leader.crash();
    group.awaitConvergence();
    assertThat(group.history.getLastIndex()).isEqualTo(10 + keptCount);
  }

  @Test
  void newLeaderCopiesTheLogOfABetterVoter() throws IOException {
    // A member that has not restarted would be preferred as the leader, and copy nothing.
    third.crash();
    third.start();
    group.awaitConvergence();
    second.crash();
    group.commitEntries(20);
    leader.crash();
    second.start();
    group.awaitConvergence();
    assertThat(group.getLeader()).isSameAs(second);
    assertThat(second.log.getCommitIndex()).isEqualTo(30);
  }

  @Test
  void logOfALaterViewOutranksALongerOne() {
    group.network.isolate(leader.name);
    group.stampEntries(10);
    group.runUntil(() -> second.log.isLeader() && !leader.log.isLeader());
    group.commitEntries(2);
    second.crash();
    group.network.heal();
    assertGroupCommits();
    assertThat(leader.getCount("log_truncated_entries_total")).isGreaterThanOrEqualTo(10);
  }

  @Test
  void markOfAnEarlierViewDoesNotCommit() {
    group.network.isolate(leader.name);
    group.stampEntries(10);
    group.runUntil(() -> second.log.isLeader() && !leader.log.isLeader());
    third.crash();
    group.network.setOutboundLoss(leader.name, 0);
    group.stampEntries(2);
    group.runForMillis(200);
    assertThat(group.history.getLastIndex()).isEqualTo(10);
    group.network.heal();
    assertGroupCommits();
  }

  @Test
  void delayedMessagesOfEarlierViewsHaveNoEffect() {
    group.network.setConditions(
        NetworkConditions.RELIABLE.withReordering(0.3, Duration.ofMillis(200)));
    for (int i = 0; i < 5; i++) {
      changeView();
    }
    group.network.setConditions(NetworkConditions.RELIABLE);
    group.awaitConvergence();
    long view = leader.log.getView();
    group.runForMillis(300);
    assertGroupCommits();
    assertThat(group.members).allMatch(member -> member.log.getView() == view);
  }

  @Test
  void memberThatIsCatchingUpDoesNotOutrankACompleteLog() throws IOException {
    group.useFullSizeEntries();
    third.crash();
    group.commitEntries(20);
    group.network.setFilter(
        (_, target, data) -> !target.equals(third.name) || !containsFullSizeEntry(data));
    third.start();
    // The old leader promises the next view, but never learns that it has been established.
    leader.log.abdicate("the test requests it");
    long oldView = leader.log.getView();
    group.runUntil(() -> leader.log.getView() > oldView);
    group.network.setInboundLoss(leader.name, 1);
    group.runUntil(
        () -> second.log.getView() > oldView && second.log.getState() == MemberState.ACTIVE);
    group.runForMillis(20);
    assertThat(third.log.getState()).isEqualTo(MemberState.CATCHING_UP);

    second.crash();
    group.network.heal();
    group.network.setFilter((_, _, _) -> true);
    assertGroupCommits();
  }

  @ParameterizedTest
  @CsvSource({"5, false", "20, true"})
  void restartedMemberAcceptsHandoverOnlyOnFastMachine(int heartbeatMs, boolean keepsLeader)
      throws IOException {
    startGroup(
        TestGroup.NO_SNAPSHOTS,
        group.settings.withTimers(
            Duration.ofMillis(heartbeatMs), /* defersHandover= */ keepsLeader));
    second.crash();
    second.start();
    assertGroupCommits();
    int excludedReplicaIndex = group.members.indexOf(third);
    group.members.forEach(member -> member.log.setExcluded(excludedReplicaIndex, true));

    group.members.forEach(member -> member.log.setExcluded(leader.replicaIndex, true));
    group.runForMillis(500);

    assertThat(group.getLeader()).isSameAs(keepsLeader ? leader : second);
  }

  @Test
  void memberBecomesActiveOnlyWhenItsCopyIsDurable() throws IOException {
    // With one writer, the copy takes longer than the vote.
    LogSettings small = group.settings;
    startGroup(
        TestGroup.NO_SNAPSHOTS,
        new LogSettings(small.store().withMaxWritesInFlight(1), 1, small.repairBytes()));
    group.useFullSizeEntries();
    third.crash();
    group.commitEntries(55);
    changeView();
    third.dataDisk.setLatency(Duration.ofMillis(20), Duration.ofMillis(20));
    long previousBytes = third.getCount("log_written_bytes_total");
    third.start();
    group.runUntil(() -> third.log.getState() == MemberState.ACTIVE);
    assertThat(third.getCount("log_written_bytes_total") - previousBytes)
        .isGreaterThan(55L * TestGroup.MAX_PAYLOAD_BYTES);
  }

  @Test
  void laggingLeaderYieldsOnceBothPeersAreAvailable() throws IOException {
    second.crash();
    group.commitEntries(2000);
    third.dataDisk.setStalled(true);
    group.stampEntries(1);
    leader.process.pause();
    group.runForMillis(200);
    second.dataDisk.setLatency(Duration.ofMillis(10), Duration.ofMillis(10));
    second.start();
    group.runUntil(() -> second.log.getView() > leader.log.getView());

    third.dataDisk.setStalled(false);
    leader.process.resume();
    assertGroupCommits();
    assertThat(second.getCount("log_lag_abdications_total")).isEqualTo(1);
  }

  @Test
  void restartedLeaderDoesNotResumeItsView() throws IOException {
    long view = leader.log.getView();
    leader.crash();
    leader.start();
    assertGroupCommits();
    assertThat(leader.log.getView()).isGreaterThan(view);
  }

  @Test
  void groupResumesWhenOneOfTwoFollowersReturns() throws IOException {
    second.crash();
    third.crash();
    assertGroupRefuses();
    third.start();
    assertGroupCommits();
  }

  @Test
  void recentlyRestartedMemberIsNotPreferredAsLeader() throws IOException {
    second.crash();
    second.start();
    assertGroupCommits();

    changeView();
    assertThat(group.getLeader()).isSameAs(third);

    group.runForMillis(60_000);
    changeView();
    changeView();
    assertThat(group.getLeader()).isSameAs(second);
  }

  @Test
  void excludedMemberLeadsOnlyIfNoOtherCan() {
    group.members.forEach(member -> member.log.setExcluded(leader.replicaIndex, true));
    group.runUntil(second.log::isLeader);
    changeView();
    changeView();
    assertThat(group.getLeader()).isSameAs(second);

    third.crash();
    group.runForMillis(200);
    changeView();
    assertGroupCommits();
    assertThat(group.getLeader()).isSameAs(leader);
  }
}

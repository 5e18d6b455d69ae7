package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members that answer heartbeats, but must not delay the two others. */
class FailoverTimeTest extends GroupScenario {
  private static final Duration MAX_FAILOVER_DURATION = Duration.ofSeconds(1);

  @BeforeEach
  void startGroup() throws IOException {
    startGroup(TestGroup.NO_SNAPSHOTS);
    group.useFullSizeEntries();
  }

  @Test
  void replacesALeaderThatLosesOnlyFullDatagrams() {
    // Its vote then reaches the next leader before that of the other follower.
    third.dataDisk.setLatency(Duration.ofMillis(5), Duration.ofMillis(5));

    assertThat(measureFailoverAfterMtuFault(leader)).isLessThan(MAX_FAILOVER_DURATION);
    assertThat(group.getCount("log_omitted_voters_total")).isPositive();
  }

  @Test
  void waitsForTheEntriesOfAVoterThatTheMajorityNeeds() {
    group.network.setFilter(
        (_, target, data) -> !target.equals(second.name) || !containsFullSizeEntry(data));
    leader.dataDisk.setStalled(true);
    group.stampEntries(1);
    long partlyDeliveredIndex = leader.log.getLastIndex();
    group.runUntil(() -> third.log.getLastIndex() == partlyDeliveredIndex);
    leader.crash();
    group.runForMillis(300);

    group.network.setFilter((_, _, _) -> true);

    group.runUntil(() -> group.history.getLastIndex() == partlyDeliveredIndex);
    assertThat(group.getCount("log_omitted_voters_total")).isZero();
  }

  @Test
  void failsOverInTimeJustAfterAnOutage() {
    group.members.forEach(
        member -> group.network.setMaxDatagramBytes(member.name, TestGroup.MAX_PAYLOAD_BYTES));
    group.stampEntries(1);
    third.process.pause();
    group.runForMillis(20_000);
    group.network.heal();
    third.process.resume();
    group.awaitConvergence();

    assertThat(measureFailoverAfterMtuFault(group.getLeader())).isLessThan(MAX_FAILOVER_DURATION);
  }

  @Test
  void memberThatReturnsWithALaterViewDoesNotDeposeTheLeader() {
    // The next leader enters its view, which the others never learn, while both suspect the leader.
    group.network.setOutboundLoss(second.name, 1);
    leader.process.pause();
    group.runUntil(() -> second.log.getView() > leader.log.getView());
    leader.process.resume();
    group.commitEntries(5);
    assertThat(group.getLeader()).isSameAs(leader);

    group.network.heal();

    assertGroupCommits();
    assertThat(group.getLeader()).isSameAs(leader);
  }

  @Test
  void resumedLeaderStartsNoViewFromTheSuspicionsThatWaitedInItsSocket() {
    leader.process.pause();
    long oldView = leader.log.getView();
    // Its socket is full before the statuses of the next view.
    group.network.setFilter(
        (_, target, _) ->
            !target.equals(leader.name)
                || second.log.getView() == oldView
                || third.log.getView() == oldView);
    group.runUntil(second.log::isLeader);
    group.runForMillis(2000);
    leader.process.resume();
    group.runForMillis(5);
    group.network.setFilter((_, _, _) -> true);

    assertGroupCommits();
    assertThat(second.log.getView()).isEqualTo(oldView + 1);
  }

  private Duration measureFailoverAfterMtuFault(TestMember faulty) {
    long lastIndex = group.history.getLastIndex();
    group.network.setMaxDatagramBytes(faulty.name, TestGroup.MAX_PAYLOAD_BYTES);
    group.offerEntries(Integer.MAX_VALUE);
    return group.runUntil(() -> group.history.getLastIndex() > lastIndex);
  }
}

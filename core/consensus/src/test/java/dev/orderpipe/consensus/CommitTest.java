package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitTest extends GroupScenario {
  @BeforeEach
  void setUp() throws IOException {
    startGroup(TestGroup.NO_SNAPSHOTS);
  }

  @Test
  void oneDiskCommitsNothing() {
    second.dataDisk.setStalled(true);
    third.dataDisk.setStalled(true);
    group.stampEntries(3);
    group.runForMillis(50);
    assertThat(second.log.getLastIndex()).isEqualTo(13);
    assertThat(group.history.getLastIndex()).isEqualTo(10);

    third.dataDisk.setStalled(false);
    group.awaitConvergence();
    assertThat(group.history.getLastIndex()).isEqualTo(13);
  }

  @Test
  void followersCommitWithoutAnotherMessageFromTheLeader() {
    leader.dataDisk.setStalled(true);
    group.offerEntries(1);
    group.runUntil(() -> leader.log.getLastIndex() == 11);
    leader.process.pause();
    group.runUntil(() -> second.log.getCommitIndex() == 11 && third.log.getCommitIndex() == 11);
    assertThat(second.log.getView()).isEqualTo(leader.log.getView());
  }

  @Test
  void slowWriteOfTheLeaderDoesNotHoldBackLaterEntries() {
    leader.dataDisk.setStalled(true);
    for (int i = 0; i < 5; i++) {
      group.commitEntries(1);
    }
    assertThat(group.getLeader()).isSameAs(leader);
  }

  @Test
  void restartedMemberDeliversNothingOfAnUncommittedTail() throws IOException {
    group.network.isolate(leader.name);
    group.stampEntries(3);
    leader.crash();
    leader.start();
    group.runForMillis(500);
    assertThat(leader.log.getLastIndex()).isEqualTo(13);
    assertThat(leader.log.getCommitIndex()).isEqualTo(10);
  }

  @Test
  void lostLastEntryIsRepaired() {
    group.network.setOutboundLoss(leader.name, 1);
    group.stampEntries(1);
    group.network.heal();
    group.awaitConvergence();
    assertThat(third.log.getCommitIndex()).isEqualTo(11);
    assertThat(group.getLeader()).isSameAs(leader);
  }

  @Test
  void repairEndsAlthoughEverySecondEntryIsLost() {
    second.crash();
    group.useFullSizeEntries();
    AtomicLong count = new AtomicLong();
    group.network.setFilter(
        (_, _, data) -> !containsFullSizeEntry(data) || count.incrementAndGet() % 2 == 0);
    group.commitEntries(300);
    assertThat(leader.getCount("log_resent_entries_total")).isGreaterThan(100);
    assertGroupCommits();
  }

  @Test
  void leaderBoundsItsUncommittedEntries() {
    group.useFullSizeEntries();
    group.network.isolate(leader.name);
    group.offerEntries(10_000);
    group.runForMillis(50);
    assertThat((leader.log.getLastIndex() - 10) * TestGroup.MAX_PAYLOAD_BYTES)
        .isBetween(1L, (long) group.settings.store().cacheBytes());
    assertThat(leader.log.canAppend()).isFalse();
  }

  @Test
  void failedSyncStopsTheProcess() {
    third.dataDisk.setSyncFailing(true);
    assertThatThrownBy(() -> group.stampEntries(1)).isInstanceOf(UncheckedIOException.class);
    assertThat(third.isRunning()).isFalse();
    assertGroupCommits();
  }
}

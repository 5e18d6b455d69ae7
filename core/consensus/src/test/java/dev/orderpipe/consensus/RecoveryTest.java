package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.simulatedio.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends GroupScenario {
  private static final String FIRST_SEGMENT = "log-000000000001.segment";

  enum Fault {
    POWER_LOSS,
    OLD_DISK,
    OLD_DISK_AFTER_REBOOT,
    EMPTY_DISK,
    REFORMATTED_DISK,
    CORRUPT_DISK
  }

  @BeforeEach
  void setUp() throws IOException {
    startGroup(TestGroup.NO_SNAPSHOTS);
  }

  @Test
  void provenMemberVotesAtOnceAfterARestart() throws IOException {
    commitWithoutThirdAndStop();
    second.start();
    third.start();
    assertGroupCommits();
  }

  @ParameterizedTest
  @EnumSource
  void unprovenMemberVotesOnlyAfterBothPeersAnswered(Fault fault) throws IOException {
    SimulatedDisk backup = second.dataDisk.createCopy();
    commitWithoutThirdAndStop();
    injectFault(second, fault, backup);
    second.start();
    third.start();
    assertGroupRefuses();
    second.crash();
    second.start();
    assertGroupRefuses();

    leader.start();
    assertGroupCommits();
  }

  @ParameterizedTest
  @EnumSource
  void coldStartLosesNothingWithOneFaultyDisk(Fault fault) throws IOException {
    SimulatedDisk backup = leader.dataDisk.createCopy();
    commitWithoutThirdAndStop();
    group.members.forEach(TestMember::losePower);
    injectFault(leader, fault, backup);
    group.startAll();
    assertGroupCommits();
  }

  @Test
  void runningMemberRestoresItsDeletedProof() throws IOException {
    third.crash();
    group.runForMillis(500);
    second.proofDisk.delete("log-proof");
    group.runForMillis(1100);

    second.crash();
    second.start();

    assertGroupCommits();
  }

  @Test
  void oldDiskCanBeRestoredTwiceInOneView() throws IOException {
    SimulatedDisk backup = second.dataDisk.createCopy();
    long view = leader.log.getView();
    for (int i = 0; i < 2; i++) {
      group.commitEntries(20);
      second.crash();
      second.dataDisk.restore(backup);
      second.start();
      assertThat(second.log.getState()).isEqualTo(MemberState.RECOVERING);
      assertGroupCommits();
    }
    assertThat(leader.log.getView()).isEqualTo(view);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertedMemberThatRepeatsARestartCountJoinsQuorumsAgain(boolean paused) throws IOException {
    revertSecondAcrossOneIncarnation(paused);
    second.start();
    group.runForMillis(500);
    assertGroupCommits();

    third.crash();
    long previousIndex = group.history.getLastIndex();
    group.offerEntries(5);
    group.runForMillis(500);

    assertThat(leader.log.getCommitIndex()).isEqualTo(previousIndex + 5);
  }

  /** The restart of {@code third} discards the status numbers that it has received. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertedMemberThatRepeatsARestartCountVotesOnlyAfterBothPeersAnswered(boolean paused)
      throws IOException {
    revertSecondAcrossOneIncarnation(paused);
    leader.crash();
    third.crash();
    group.runForMillis(10); // Drops the statuses in flight.
    second.start();
    third.start();
    assertGroupRefuses();

    leader.start();
    assertGroupCommits();
  }

  @Test
  void markOfAnEarlierIncarnationDoesNotCommit() throws IOException {
    group.useFullSizeEntries();
    group.network.setFilter(
        (_, target, data) -> !target.equals(third.name) || !containsFullSizeEntry(data));
    leader.dataDisk.setLatency(Duration.ofMillis(90), Duration.ofMillis(90));
    group.stampEntries(1);
    leader.dataDisk.setLatency(Duration.ZERO, Duration.ZERO);
    group.network.setFilter((_, _, data) -> !containsFullSizeEntry(data));
    second.replaceMachine();
    second.start();
    group.runForMillis(200);
    assertThat(group.history.getLastIndex()).isEqualTo(10);
  }

  @Test
  void coldStartWithTwoMembersNeedsTheOperator() throws IOException {
    commitWithoutThirdAndStop();
    group.members.forEach(TestMember::losePower);
    second.start();
    third.start();
    assertGroupRefuses();

    for (TestMember survivor : List.of(second, third)) {
      survivor.crash();
      LogDisks.trustDisk(survivor.dataDisk, survivor.proofDisk, false);
      survivor.start();
    }
    assertGroupCommits();
    leader.start();
    assertGroupCommits();
  }

  @Test
  void groupStopsIfBothCopiesOfAnEntryAreLost() throws IOException {
    commitWithoutThirdAndStop();
    group.members.forEach(TestMember::losePower);
    leader.dataDisk.erase();
    second.dataDisk.flipBit(FIRST_SEGMENT, 0);
    group.startAll();
    assertGroupRefuses();
    assertThat(group.getCount("log_unsafe_quorums_total")).isPositive();
  }

  @Test
  void twoCorruptLogsAreRebuiltFromACompleteOne() throws IOException {
    group.runForMillis(300);
    group.members.forEach(TestMember::losePower);
    leader.dataDisk.flipBit(FIRST_SEGMENT, 0);
    second.dataDisk.flipBit(FIRST_SEGMENT, 0);
    group.startAll();
    assertGroupCommits();
  }

  @Test
  void operatorRebuildsTheGroupFromOneLog() throws IOException {
    group.runForMillis(300);
    leader.losePower();
    second.replaceMachine();
    third.replaceMachine();
    group.startAll();
    assertGroupRefuses();

    group.members.forEach(TestMember::crash);
    second.dataDisk.restore(leader.dataDisk);
    LogDisks.trustDisk(second.dataDisk, second.proofDisk, true);
    group.startAll();
    assertGroupCommits();
  }

  @Test
  void unformattedGroupDoesNotStart() throws IOException {
    group.members.forEach(TestMember::replaceMachine);
    group.startAll();
    assertGroupRefuses();
  }

  /** Leaves {@code second} stopped. {@code paused} selects a pause instead of a restart. */
  private void revertSecondAcrossOneIncarnation(boolean paused) throws IOException {
    group.runForMillis(300);
    SimulatedDisk dataSnapshot = second.dataDisk.createCopy();
    SimulatedDisk proofSnapshot = second.proofDisk.createCopy();
    if (paused) {
      second.process.pause();
      group.runForMillis(1500);
      second.process.resume();
    } else {
      second.crash();
      second.start();
    }
    // An idle member sends so few statuses that a new process soon exceeds their number.
    for (int i = 0; i < 1000; i++) {
      group.commitEntries(1);
      group.runForMillis(5);
    }
    assertGroupCommits();
    second.crash();
    second.dataDisk.restore(dataSnapshot);
    second.proofDisk.restore(proofSnapshot);
  }

  private void commitWithoutThirdAndStop() {
    third.crash();
    group.commitEntries(20);
    leader.crash();
    second.crash();
  }

  private static void injectFault(TestMember member, Fault fault, SimulatedDisk backup)
      throws IOException {
    switch (fault) {
      case POWER_LOSS -> member.losePower();
      case OLD_DISK -> member.dataDisk.restore(backup);
      case OLD_DISK_AFTER_REBOOT -> {
        member.losePower();
        member.dataDisk.restore(backup);
      }
      case EMPTY_DISK -> member.dataDisk.erase();
      case REFORMATTED_DISK -> {
        member.replaceMachine();
        LogDisks.format(member.dataDisk);
      }
      case CORRUPT_DISK -> member.dataDisk.flipBit(FIRST_SEGMENT, 0);
    }
  }
}

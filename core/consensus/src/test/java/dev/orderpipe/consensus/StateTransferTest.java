package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Disk;
import dev.orderpipe.simulatedio.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StateTransferTest extends GroupScenario {
  private static final String INSTALLS = "log_snapshots_installed_total";

  /** At entry 600 the base is entry 300, and the caches begin long after that. */
  @BeforeEach
  void setUp() throws IOException {
    startGroup(300);
  }

  @Test
  void emptyMemberCatchesUpWithTheStreamFromOneSnapshot() throws IOException {
    group.commitEntries(1500);
    third.replaceMachine();
    third.start();
    for (int i = 0; i < 200 && third.log.getState() != MemberState.ACTIVE; i++) {
      group.commitEntries(1);
    }
    assertThat(third.log.getState()).isEqualTo(MemberState.ACTIVE);
    assertGroupCommits();
    assertThat(third.getCount(INSTALLS)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"299, 1", "300, 0", "301, 0"})
  void snapshotIsInstalledOnlyBeforeTheBase(int lastIndex, int expectedInstalls)
      throws IOException {
    group.commitEntries(lastIndex - 10);
    group.runForMillis(300);
    third.crash();
    group.commitEntries(610 - lastIndex);
    group.runForMillis(20);
    third.start();
    assertGroupCommits();
    assertThat(third.getCount(INSTALLS)).isEqualTo(expectedInstalls);
  }

  @Test
  void longGapWithinTheCacheIsNotRepairedByDatagrams() throws IOException {
    startGroup(TestGroup.NO_SNAPSHOTS, LogSettings.createDefault(TestGroup.MAX_PAYLOAD_BYTES));
    group.network.isolate(third.name);
    group.commitEntries(2000);
    group.runForMillis(20);
    group.network.heal();
    assertGroupCommits();
    assertThat(third.getCount("log_transfer_requests_total")).isPositive();
    assertThat(leader.getCount("log_resent_entries_total")).isLessThan(1000);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void longGapBeforeTheResumePointIsSkippedOnlyWithTwoDonors(
      boolean hasTwoDonors, int expectedInstalls) throws IOException {
    startGroup(1500);
    third.crash();
    group.commitEntries(1600);
    group.runForMillis(20);
    if (!hasTwoDonors) {
      second.crash();
    }
    third.start();
    assertGroupCommits();
    assertThat(third.getCount(INSTALLS)).isEqualTo(expectedInstalls);
    assertThat(third.readAllFrom(1)).isGreaterThan(1600);
  }

  @Test
  void onlyOneMemberSkipsTheLogBeforeTheResumePoint() throws IOException {
    startGroup(1500);
    third.crash();
    group.commitEntries(1600);
    group.runForMillis(20);
    third.start();
    assertGroupCommits();
    second.replaceMachine();
    second.start();
    assertGroupCommits();

    leader.crash();

    assertGroupCommits();
    assertThat(third.readAllFrom(1)).isGreaterThan(1600);
  }

  @Test
  void transferContinuesWhenTheDonorIsKilled() throws IOException {
    startTransferToThird();
    second.crash();
    assertGroupCommits();
  }

  @Test
  void transferSurvivesTwoViewChanges() throws IOException {
    startTransferToThird();
    third.dataDisk.setStalled(true);
    changeView();
    changeView();
    third.dataDisk.setStalled(false);
    assertGroupCommits();
  }

  @Test
  void commitWaitsUntilTheInstallingMemberHoldsTheEntry() throws IOException {
    startTransferToThird();
    third.dataDisk.setStalled(true);
    second.crash();
    long commitIndex = group.history.getLastIndex();
    group.stampEntries(1);
    group.runForMillis(200);
    assertThat(group.history.getLastIndex()).isEqualTo(commitIndex);
    third.dataDisk.setStalled(false);
    assertGroupCommits();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 300, 600, 1000, 2000})
  void powerLossDuringAnInstallLosesNothing(int delayMicros) throws IOException {
    startTransferToThird();
    group.simulation.runFor(Duration.ofNanos(1000L * delayMicros));
    third.losePower();
    third.start();
    assertGroupCommits();
    assertThat(third.getCount("log_damaged_starts_total")).isZero();
  }

  @Test
  void fullDiskDuringAnInstallLeavesTheOldLogIntact() throws IOException {
    startTransferToThird();
    third.dataDisk.setCapacityBytes(0);
    assertThatThrownBy(() -> group.runForMillis(100)).isInstanceOf(UncheckedIOException.class);
    third.dataDisk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
    second.crash();
    third.start();
    assertGroupCommits();
  }

  @Test
  void corruptEntriesAreReadFromAPeer() throws IOException {
    group.commitEntries(400);
    for (int block = 0; block < 32; block++) {
      leader.dataDisk.flipBit("log-000000000001.segment", block * 4096L + 200);
    }
    assertThat(leader.readAllFrom(1)).isEqualTo(411);
    assertThat(leader.getCount("log_corrupt_reads_total")).isPositive();
  }

  @Test
  void onlyDonorSendsItsResumePointInsteadOfCorruptEntries() throws IOException {
    third.crash();
    group.commitEntries(400);
    for (int block = 0; block < 32; block++) {
      leader.dataDisk.flipBit("log-000000000001.segment", block * 4096L + 200);
    }
    second.crash();
    third.start();
    assertGroupCommits();
    assertThat(third.getCount(INSTALLS)).isEqualTo(1);
  }

  @Test
  void trimmedEntriesCannotBeRead() {
    group.commitEntries(900);
    group.runForMillis(20);
    assertThat(leader.readAllFrom(1)).isEqualTo(1);
    assertThat(leader.readAllFrom(601)).isEqualTo(911);
  }

  @Test
  void segmentsStayWithinTheRetention() {
    group.commitEntries(5000);
    assertThat(leader.getCount("log_segments_recycled_total")).isPositive();
    assertThat(leader.dataDisk.getUsedBytes())
        .isLessThan(group.settings.store().retentionBytes() + 4 * Disk.BLOCK_SIZE);
  }

  private void startTransferToThird() throws IOException {
    third.crash();
    group.commitEntries(700);
    third.start();
    group.runUntil(() -> third.getCount(INSTALLS) == 1);
  }
}

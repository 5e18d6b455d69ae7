package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.store.LogStore;
import dev.orderpipe.io.Agent;
import dev.orderpipe.simulatedio.SimulatedProcess;
import java.io.IOException;

/** The base of the scenario tests: a running group, whose members are named by their first role. */
abstract class GroupScenario {
  TestGroup group;
  TestMember leader;

  /** The follower that leads the next view by default. */
  TestMember second;

  TestMember third;

  void startGroup(int snapshotInterval) throws IOException {
    startGroup(snapshotInterval, LogSettings.createSmall(TestGroup.MAX_PAYLOAD_BYTES));
  }

  void startGroup(int snapshotInterval, LogSettings settings) throws IOException {
    group = new TestGroup(1, snapshotInterval, settings);
    group.formatAndStart();
    group.commitEntries(10);
    group.awaitConvergence();
    leader = group.getLeader();
    second = group.getSuccessor(leader, 1);
    third = group.getSuccessor(leader, 2);
  }

  /** The history verifies every entry on the way, so this also shows that nothing was lost. */
  void assertGroupCommits() {
    long previousIndex = group.history.getLastIndex();
    group.awaitConvergence();
    group.commitEntries(5);
    group.awaitConvergence();
    assertThat(group.getLeader().log.getCommitIndex()).isGreaterThanOrEqualTo(previousIndex + 5);
  }

  void assertGroupRefuses() {
    group.runForMillis(1000);
    long previousIndex = group.history.getLastIndex();
    group.offerEntries(5);
    group.runForMillis(3000);
    group.offerEntries(0);
    assertThat(group.history.getLastIndex()).isEqualTo(previousIndex);
    assertThat(group.members).noneMatch(member -> member.isRunning() && member.log.isLeader());
  }

  /** Opens the disks of a crashed member in a process that runs no protocol. */
  MemberContext reopenMember(TestMember member) throws IOException {
    SimulatedProcess process = group.simulation.createProcess(member.name);
    process.start(
        new Agent() {
          @Override
          public int doWork(long nowNs) {
            return 0;
          }

          @Override
          public long getNextDeadlineNs() {
            return Long.MAX_VALUE;
          }
        });
    return MemberContext.create(
        member.replicaIndex,
        group.settings,
        process,
        group.createTransport(process, member.replicaIndex),
        new LogStore(process, group.settings.store(), member.dataDisk, member.proofDisk));
  }

  void changeView() {
    long view = group.getLeader().log.getView();
    group.getLeader().log.abdicate("the test requests it");
    group.runUntil(
        () ->
            group.members.stream()
                .anyMatch(member -> member.log.isLeader() && member.log.getView() > view));
  }

  static boolean containsFullSizeEntry(byte[] datagram) {
    return datagram.length > TestGroup.MAX_PAYLOAD_BYTES;
  }
}

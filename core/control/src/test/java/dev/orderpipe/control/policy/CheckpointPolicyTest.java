package dev.orderpipe.control.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.health.StoredCheckpoint;
import dev.orderpipe.control.state.ControlRecord.Checkpoint;
import dev.orderpipe.control.state.ControlRecord.CheckpointStable;
import dev.orderpipe.control.state.SplitRecord;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CheckpointPolicyTest {
  private static final int INTERVAL_RECORDS = 3;
  private static final SplitPlan PLAN = new SplitPlan(7, 0, 1, List.of());

  private final PolicyRunner runner =
      new PolicyRunner(new CheckpointPolicy(TimeUnit.SECONDS.toNanos(10), INTERVAL_RECORDS, 0));
  private final FakeHealth health = runner.health;

  @Test
  void issuesCheckpointAfterIntervalWithChanges() {
    runner.log.appendRequest(1);

    assertThat(runner.runForMillis(9990)).isEmpty();
    assertThat(runner.runForMillis(10)).containsExactly(new Checkpoint());
  }

  @Test
  void lengthensTheIntervalDuringASplit() {
    runner.log.appendRecord(new SplitRecord.SplitPrepared(PLAN));

    assertThat(runner.runForMillis(59_990)).isEmpty();
    assertThat(runner.runForMillis(10)).containsExactly(new Checkpoint());
  }

  @Test
  void pausesAfterAFork() {
    runner.log.appendRecord(new SplitRecord.SplitPrepared(PLAN));
    assertThat(runner.runForMillis(20_000)).isEmpty();
    runner.log.appendRecord(
        new SplitRecord.SplitCommitted(
            new SplitCommit(PLAN, 1, HashRange.ALL, 1000, /* isChild= */ false)));

    assertThat(runner.runForMillis(1000)).isEmpty();
    assertThat(runner.runForMillis(10)).containsExactly(new Checkpoint());
  }

  @Test
  void issuesFirstCheckpointEarly() {
    PolicyRunner unlimited =
        new PolicyRunner(new CheckpointPolicy(Long.MAX_VALUE, Long.MAX_VALUE, 0));
    for (int i = 0; i < 50_000; i++) {
      unlimited.log.appendRequest(1);
    }

    assertThat(unlimited.runForMillis(10)).containsExactly(new Checkpoint());
  }

  @Test
  void newLeaderOfABusyPartitionDoesNotWaitForAWholeInterval() {
    storeOnMajorities(issueCheckpoint());
    assertThat(runner.runForMillis(10)).hasSize(1);
    for (int i = 0; i < 50_000; i++) {
      runner.log.appendRequest(1);
    }
    CheckpointPolicy successor = new CheckpointPolicy(Long.MAX_VALUE, Long.MAX_VALUE, 0);

    assertThat(successor.selectRecord(runner.log.getState(), health, TimeUnit.SECONDS.toNanos(1)))
        .isNull();
    assertThat(successor.selectRecord(runner.log.getState(), health, TimeUnit.SECONDS.toNanos(2)))
        .isEqualTo(new Checkpoint());
  }

  @Test
  void declaresCheckpointStableAndThenStaysIdle() {
    long index = issueCheckpoint();
    storeOnMajorities(index);

    assertThat(runner.runForMillis(60_000))
        .containsExactly(new CheckpointStable(index, new StageDigests(2, 3, 4)));
  }

  @Test
  void requiresTwoEqualCopiesInEveryGroup() {
    long index = issueCheckpoint();
    for (Role role : Role.ALL) {
      storeOnMajorities(index);
      health.checkpoints.put(NodeId.of(role, 0), new StoredCheckpoint(index, role.index(), -1));

      assertThat(runner.runForMillis(10)).isEmpty();
    }
  }

  @Test
  void rejectsMajorityThatConsumedWrongInput() {
    long index = issueCheckpoint();
    storeOnMajorities(index);
    NodeId.getGroup(Role.REPLY)
        .forEach(node -> health.checkpoints.put(node, new StoredCheckpoint(index, -1, -2)));

    assertThat(runner.runForMillis(10)).isEmpty();
  }

  @Test
  void waitsForTheSnapshotOfALargeState() {
    long index = issueCheckpoint();
    assertThat(runner.runForMillis(6000)).isEmpty();
    storeOnMajorities(index);

    assertThat(runner.runForMillis(10))
        .containsExactly(new CheckpointStable(index, new StageDigests(2, 3, 4)));
  }

  @Test
  void supersedesUnstableCheckpointWithBackoff() {
    issueCheckpoint();

    for (long timeoutMillis : new long[] {8000, 16_000, 32_000}) {
      assertThat(runner.runForMillis(timeoutMillis - 10)).isEmpty();
      assertThat(runner.runForMillis(10)).containsExactly(new Checkpoint());
    }
  }

  @Test
  void issuesCheckpointForEmptyReplicaOnlyWhileAvailable() {
    health.setConditions(Role.RISK, NodeCondition.EMPTY, NodeCondition.CATCHING_UP);
    assertThat(runner.runForMillis(1000)).isEmpty();

    health.setConditions(Role.RISK, NodeCondition.EMPTY, NodeCondition.LIVE);
    assertThat(runner.runForMillis(1000)).containsExactly(new Checkpoint());
  }

  private long issueCheckpoint() {
    for (int i = 0; i < INTERVAL_RECORDS; i++) {
      runner.log.appendRequest(1);
    }
    assertThat(runner.runForMillis(10)).containsExactly(new Checkpoint());
    return runner.log.getLastIndex();
  }

  private void storeOnMajorities(long index) {
    for (Role role : Role.ALL) {
      StoredCheckpoint stored = new StoredCheckpoint(index, role.index(), role.index() + 1L);
      health.checkpoints.put(NodeId.of(role, 0), stored);
      health.checkpoints.put(NodeId.of(role, 2), stored);
    }
  }
}

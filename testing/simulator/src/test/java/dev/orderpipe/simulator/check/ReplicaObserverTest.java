package dev.orderpipe.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.replica.stage.StreamPosition;
import org.junit.jupiter.api.Test;

class ReplicaObserverTest {
  private static final long CORRECT_DIGEST = 11;
  private static final long WRONG_DIGEST = 22;

  private final PartitionCheckers checkers = new PartitionCheckers();

  @Test
  void rejectsDifferentDigestsAtOneSequence() {
    commitFirstEntry(CORRECT_DIGEST);
    applyFirstBatch(createObserver(Role.RISK, 0), CORRECT_DIGEST, CORRECT_DIGEST);
    assertThatThrownBy(
            () -> applyFirstBatch(createObserver(Role.RISK, 1), CORRECT_DIGEST, WRONG_DIGEST))
        .hasMessageStartingWith("DigestChecker: risk-2");
  }

  @Test
  void rejectsAnAnswerUntilItsEntryIsCommitted() {
    applyFirstBatchOnTwoReplicas();
    assertThatThrownBy(() -> checkers.getConfirmationChecker().checkAnswer(1))
        .isInstanceOf(CheckFailure.class);

    commitFirstEntry(CORRECT_DIGEST);
    assertThatNoException().isThrownBy(() -> checkers.getConfirmationChecker().checkAnswer(1));
  }

  @Test
  void rejectsAnAnswerFromALostEntry() {
    applyFirstBatchOnTwoReplicas();
    commitFirstEntry(WRONG_DIGEST);

    assertThat(checkers.getLostBatchCount()).isEqualTo(6);
    assertThatThrownBy(() -> checkers.getConfirmationChecker().checkAnswer(1))
        .isInstanceOf(CheckFailure.class);
  }

  @Test
  void rejectsAnAnswerUntilEveryStageHasAMajority() {
    ConfirmationChecker confirmation = checkers.getConfirmationChecker();
    for (Role stage : Role.STAGES) {
      confirmation.recordApplied(NodeId.of(stage, 0), 1);
      assertThatThrownBy(() -> confirmation.checkAnswer(1)).hasMessageContaining("1 " + stage);
      confirmation.recordApplied(NodeId.of(stage, 2), 1);
    }
    assertThatNoException().isThrownBy(() -> confirmation.checkAnswer(1));
  }

  @Test
  void injectedFaultTaintsDownstreamAndMustNotBeLoaded() {
    commitFirstEntry(CORRECT_DIGEST);
    applyFirstBatch(createObserver(Role.REPLY, 0), CORRECT_DIGEST, CORRECT_DIGEST);
    ReplicaObserver risk = createObserver(Role.RISK, 0);
    ReplicaObserver reply = createObserver(Role.REPLY, 1);
    risk.setWrongDecisionArmed(true);
    assertThat(risk.pollWrongDecision(1)).isTrue();

    applyFirstBatch(risk, CORRECT_DIGEST, WRONG_DIGEST);
    applyFirstBatch(reply, WRONG_DIGEST, WRONG_DIGEST);

    assertThat(reply.isTainted()).isTrue();
    StreamPosition tainted = new StreamPosition(1, 1, WRONG_DIGEST, WRONG_DIGEST, WRONG_DIGEST);
    assertThatThrownBy(() -> reply.onStateLoaded(tainted)).isInstanceOf(CheckFailure.class);
  }

  private void commitFirstEntry(long digest) {
    BatchWriter batch = new BatchWriter(Limits.MIN_DATAGRAM_BYTES);
    batch.beginBatch(1, 0);
    checkers.getLogChecker().appendEntry(digest, batch.getBuffer(), 0, batch.getLength());
  }

  private void applyFirstBatchOnTwoReplicas() {
    for (Role stage : Role.STAGES) {
      applyFirstBatch(createObserver(stage, 0), CORRECT_DIGEST, CORRECT_DIGEST);
      applyFirstBatch(createObserver(stage, 1), CORRECT_DIGEST, CORRECT_DIGEST);
    }
  }

  private ReplicaObserver createObserver(Role stage, int replicaIndex) {
    return new ReplicaObserver(NodeId.of(stage, replicaIndex), checkers);
  }

  private static void applyFirstBatch(ReplicaObserver observer, long inputDigest, long digest) {
    BatchWriter batch = new BatchWriter(Limits.MIN_DATAGRAM_BYTES);
    batch.beginBatch(1, 0);
    batch.beginRun(1, 0, 0);
    batch.appendDecision(Reason.OK);
    BatchReader reader = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
    while (reader.next()) {
      observer.onRecordApplied(reader, digest);
    }
    observer.onBatchApplied(1, inputDigest, digest);
  }
}

package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitMatcherTest {
  private final CommitMatcher matcher = new CommitMatcher();

  @Test
  void matchesACommitThatFollowsItsBatch() {
    recordSpeculativeBatch(1, 101);
    recordSpeculativeBatch(2, 102);
    assertThat(matcher.getCommittedIndex()).isZero();

    matcher.recordCommit(1, 101);
    assertThat(matcher.getCommittedIndex()).isEqualTo(1);
  }

  @Test
  void matchesACommitThatPrecedesItsBatch() {
    matcher.recordCommit(2, 102);
    recordSpeculativeBatch(1, 101);
    assertThat(matcher.getCommittedIndex()).isZero();

    recordSpeculativeBatch(2, 102);
    assertThat(matcher.getCommittedIndex()).isEqualTo(2);
  }

  @Test
  void commitOfAnotherEntryCoversNoBatch() {
    recordSpeculativeBatch(1, 101);
    matcher.recordCommit(1, 201);
    matcher.recordCommit(2, 202);
    recordSpeculativeBatch(2, 102);

    assertThat(matcher.getCommittedIndex()).isZero();
  }

  @Test
  void laterBatchSuppliesALostCommit() {
    recordSpeculativeBatch(1, 101);
    matcher.recordBatch(2, new BatchOrigin().set(102, 1, 101));

    assertThat(matcher.getCommittedIndex()).isEqualTo(1);
  }

  @Test
  void resetDiscardsTheBatchesOfTheEarlierState() {
    recordSpeculativeBatch(1, 101);
    matcher.recordCommit(1, 101);
    matcher.reset(0);

    assertThat(matcher.getCommittedIndex()).isZero();
  }

  private void recordSpeculativeBatch(long index, long logDigest) {
    matcher.recordBatch(index, new BatchOrigin().set(logDigest, 0, 0));
  }
}

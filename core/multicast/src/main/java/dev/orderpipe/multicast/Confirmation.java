package dev.orderpipe.multicast;

import static dev.orderpipe.protocol.NodeId.GROUP_SIZE;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.multicast.codec.MarksDecoder;
import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Compares the senders' digests with the accepted chain, and merges the marks of equal ones.
 *
 * <p>A batch is <em>endorsed</em> for a receiver if the sender with its own replica index has
 * computed it, or two senders have. Two receivers never share a replica index, so a batch that is
 * endorsed for two was computed by two distinct senders.
 */
final class Confirmation {
  private static final long NONE = -1;

  private final int ownReplicaIndex;
  private boolean reliesOnOwnSender;
  private final DigestChain chain;
  private final AtomicLong mismatches;
  private final long[] matchedMarks = new long[GROUP_SIZE];
  private final long[] votedIndexes = new long[GROUP_SIZE];
  private final long[] upstreamMarks = new long[GROUP_SIZE];
  private final long[] mismatchIndexes = {NONE, NONE, NONE};

  /**
   * Votes ahead of the chain. The newest is overwritten by each arrival, so a receiver that stays
   * behind would never reach it; the oldest is kept until it is reached.
   */
  private final DigestVote[] oldestVotes = {new DigestVote(), new DigestVote(), new DigestVote()};

  private final DigestVote[] newestVotes = {new DigestVote(), new DigestVote(), new DigestVote()};

  Confirmation(int ownReplicaIndex, DigestChain chain, Metrics metrics) {
    this.ownReplicaIndex = ownReplicaIndex;
    this.chain = chain;
    mismatches = metrics.register("link_digest_mismatches_total");
  }

  /** Takes the marks of one group, by replica index. */
  static long getEndorsedMark(long[] marks, int ownReplicaIndex) {
    return Math.max(marks[ownReplicaIndex], NodeId.getMajorityMark(marks[0], marks[1], marks[2]));
  }

  /**
   * Where all copies are immediate, waiting for two costs little and keeps a wrong one from
   * spreading.
   */
  void setReliesOnOwnSender(boolean relies) {
    reliesOnOwnSender = relies;
  }

  void clear() {
    Arrays.fill(matchedMarks, 0);
    Arrays.fill(votedIndexes, 0);
    Arrays.fill(upstreamMarks, 0);
    Arrays.fill(mismatchIndexes, NONE);
    for (int replicaIndex = 0; replicaIndex < GROUP_SIZE; replicaIndex++) {
      oldestVotes[replicaIndex].isPending = false;
      newestVotes[replicaIndex].isPending = false;
    }
  }

  void onMarks(int replicaIndex, MarksDecoder marks) {
    DigestVote vote =
        oldestVotes[replicaIndex].isPending ? newestVotes[replicaIndex] : oldestVotes[replicaIndex];
    vote.copyFrom(marks);
    votedIndexes[replicaIndex] = vote.index;
    evaluateVote(replicaIndex, vote);
  }

  void onChainAdvanced() {
    for (int replicaIndex = 0; replicaIndex < GROUP_SIZE; replicaIndex++) {
      evaluateVote(replicaIndex, oldestVotes[replicaIndex]);
      evaluateVote(replicaIndex, newestVotes[replicaIndex]);
    }
  }

  /** The mismatch stands until the sender matches at {@code index} or later, after a rebuild. */
  void recordMismatch(int replicaIndex, long index) {
    mismatchIndexes[replicaIndex] = index;
    mismatches.incrementAndGet();
  }

  /** The chain was cut after {@code index}, so its outvoted sender now is the diverged one. */
  void onChainTruncated(long index) {
    for (int replicaIndex = 0; replicaIndex < GROUP_SIZE; replicaIndex++) {
      mismatchIndexes[replicaIndex] = isDiverged(replicaIndex) ? NONE : index + 1;
    }
    lowerMarks(index);
  }

  /**
   * Returns whether the copy of the sender at {@code replicaIndex} replaces a different first copy
   * of the batch at {@code index}. Otherwise one wrong sender would delay all three receivers by a
   * repair.
   */
  boolean prefersCopyOf(int replicaIndex, long index) {
    return reliesOnOwnSender
        && replicaIndex == ownReplicaIndex
        && !isDiverged(replicaIndex)
        && index > getEndorsedIndex();
  }

  void lowerMarks(long index) {
    for (int replicaIndex = 0; replicaIndex < GROUP_SIZE; replicaIndex++) {
      matchedMarks[replicaIndex] = Math.min(matchedMarks[replicaIndex], index);
      votedIndexes[replicaIndex] = Math.min(votedIndexes[replicaIndex], index);
      upstreamMarks[replicaIndex] = Math.min(upstreamMarks[replicaIndex], index);
    }
  }

  boolean isDiverged(int replicaIndex) {
    return mismatchIndexes[replicaIndex] != NONE;
  }

  boolean isOutvoted() {
    int divergedCount = 0;
    for (int replicaIndex = 0; replicaIndex < GROUP_SIZE; replicaIndex++) {
      divergedCount += isDiverged(replicaIndex) ? 1 : 0;
    }
    return divergedCount >= NodeId.MAJORITY;
  }

  long getMatchedMark(int replicaIndex) {
    return matchedMarks[replicaIndex];
  }

  long getEndorsedIndex() {
    return Math.max(
        reliesOnOwnSender ? matchedMarks[ownReplicaIndex] : 0,
        NodeId.getMajorityMark(matchedMarks[0], matchedMarks[1], matchedMarks[2]));
  }

  /** Returns the index through which the chain is known to equal that of a diverged sender. */
  long getCommonIndex() {
    long index = 0;
    for (int replicaIndex = 0; replicaIndex < GROUP_SIZE; replicaIndex++) {
      index = Math.max(index, isDiverged(replicaIndex) ? matchedMarks[replicaIndex] : 0);
    }
    return index;
  }

  /** Like {@link #getEndorsedIndex}, but assumes that the votes ahead of the chain will match. */
  long getVotedIndex() {
    return Math.max(
        reliesOnOwnSender ? getVotedMark(ownReplicaIndex) : 0,
        NodeId.getMajorityMark(getVotedMark(0), getVotedMark(1), getVotedMark(2)));
  }

  private long getVotedMark(int replicaIndex) {
    return Math.max(
        matchedMarks[replicaIndex], isDiverged(replicaIndex) ? 0 : votedIndexes[replicaIndex]);
  }

  long getUpstreamEndorsedIndex() {
    return getEndorsedMark(upstreamMarks, ownReplicaIndex);
  }

  private void evaluateVote(int replicaIndex, DigestVote vote) {
    if (!vote.isPending || vote.index > chain.getLastIndex()) {
      return;
    }
    vote.isPending = false;
    if (!chain.contains(vote.index)) {
      return;
    }
    if (vote.digest != chain.getDigest(vote.index)) {
      recordMismatch(replicaIndex, vote.index);
      return;
    }
    if (vote.index >= mismatchIndexes[replicaIndex]) {
      mismatchIndexes[replicaIndex] = NONE;
    }
    matchedMarks[replicaIndex] = Math.max(matchedMarks[replicaIndex], vote.index);
    for (int i = 0; i < GROUP_SIZE; i++) {
      upstreamMarks[i] = Math.max(upstreamMarks[i], vote.upstreamMarks[i]);
    }
  }
}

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
 * <p>A batch is <em>endorsed</em> for a receiver if the sender in its own slot has computed it, or
 * two senders have. Two receivers never share a slot, so a batch that is endorsed for two was
 * computed by two distinct senders.
 */
final class Confirmation {
  private static final long NONE = -1;

  private final int ownSlot;
  private boolean reliesOnOwnSlot;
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
  private final Vote[] oldestVotes = {new Vote(), new Vote(), new Vote()};

  private final Vote[] newestVotes = {new Vote(), new Vote(), new Vote()};

  Confirmation(int ownSlot, DigestChain chain, Metrics metrics) {
    this.ownSlot = ownSlot;
    this.chain = chain;
    mismatches = metrics.register("link_digest_mismatches_total");
  }

  /** Takes the marks of one group, by slot. */
  static long getEndorsedMark(long[] marks, int ownSlot) {
    return Math.max(marks[ownSlot], NodeId.getMajorityMark(marks[0], marks[1], marks[2]));
  }

  /**
   * Where all copies are immediate, waiting for two costs little and keeps a wrong one from
   * spreading.
   */
  void setReliesOnOwnSlot(boolean relies) {
    reliesOnOwnSlot = relies;
  }

  void clear() {
    Arrays.fill(matchedMarks, 0);
    Arrays.fill(votedIndexes, 0);
    Arrays.fill(upstreamMarks, 0);
    Arrays.fill(mismatchIndexes, NONE);
    for (int slot = 0; slot < GROUP_SIZE; slot++) {
      oldestVotes[slot].isPending = false;
      newestVotes[slot].isPending = false;
    }
  }

  void onMarks(int slot, MarksDecoder marks) {
    Vote vote = oldestVotes[slot].isPending ? newestVotes[slot] : oldestVotes[slot];
    vote.copyFrom(marks);
    votedIndexes[slot] = vote.index;
    evaluateVote(slot, vote);
  }

  void onChainAdvanced() {
    for (int slot = 0; slot < GROUP_SIZE; slot++) {
      evaluateVote(slot, oldestVotes[slot]);
      evaluateVote(slot, newestVotes[slot]);
    }
  }

  /** The mismatch stands until the sender matches at {@code index} or later, after a rebuild. */
  void recordMismatch(int slot, long index) {
    mismatchIndexes[slot] = index;
    mismatches.incrementAndGet();
  }

  /** The chain was cut after {@code index}, so its outvoted sender now is the diverged one. */
  void onChainTruncated(long index) {
    for (int slot = 0; slot < GROUP_SIZE; slot++) {
      mismatchIndexes[slot] = isDiverged(slot) ? NONE : index + 1;
    }
    lowerMarks(index);
  }

  /**
   * Returns whether the copy of the sender in {@code slot} replaces a different first copy of the
   * batch at {@code index}. Otherwise one wrong sender would delay all three receivers by a repair.
   */
  boolean prefersCopyOf(int slot, long index) {
    return reliesOnOwnSlot && slot == ownSlot && !isDiverged(slot) && index > getEndorsedIndex();
  }

  void lowerMarks(long index) {
    for (int slot = 0; slot < GROUP_SIZE; slot++) {
      matchedMarks[slot] = Math.min(matchedMarks[slot], index);
      votedIndexes[slot] = Math.min(votedIndexes[slot], index);
      upstreamMarks[slot] = Math.min(upstreamMarks[slot], index);
    }
  }

  boolean isDiverged(int slot) {
    return mismatchIndexes[slot] != NONE;
  }

  boolean isOutvoted() {
    int divergedCount = 0;
    for (int slot = 0; slot < GROUP_SIZE; slot++) {
      divergedCount += isDiverged(slot) ? 1 : 0;
    }
    return divergedCount >= NodeId.MAJORITY;
  }

  long getMatchedMark(int slot) {
    return matchedMarks[slot];
  }

  long getEndorsedIndex() {
    return Math.max(
        reliesOnOwnSlot ? matchedMarks[ownSlot] : 0,
        NodeId.getMajorityMark(matchedMarks[0], matchedMarks[1], matchedMarks[2]));
  }

  /** Returns the index through which the chain is known to equal that of a diverged sender. */
  long getCommonIndex() {
    long index = 0;
    for (int slot = 0; slot < GROUP_SIZE; slot++) {
      index = Math.max(index, isDiverged(slot) ? matchedMarks[slot] : 0);
    }
    return index;
  }

  /** Like {@link #getEndorsedIndex}, but assumes that the votes ahead of the chain will match. */
  long getVotedIndex() {
    return Math.max(
        reliesOnOwnSlot ? getVotedMark(ownSlot) : 0,
        NodeId.getMajorityMark(getVotedMark(0), getVotedMark(1), getVotedMark(2)));
  }

  private long getVotedMark(int slot) {
    return Math.max(matchedMarks[slot], isDiverged(slot) ? 0 : votedIndexes[slot]);
  }

  long getUpstreamEndorsedIndex() {
    return getEndorsedMark(upstreamMarks, ownSlot);
  }

  private void evaluateVote(int slot, Vote vote) {
    if (!vote.isPending || vote.index > chain.getLastIndex()) {
      return;
    }
    vote.isPending = false;
    if (!chain.contains(vote.index)) {
      return;
    }
    if (vote.digest != chain.getDigest(vote.index)) {
      recordMismatch(slot, vote.index);
      return;
    }
    if (vote.index >= mismatchIndexes[slot]) {
      mismatchIndexes[slot] = NONE;
    }
    matchedMarks[slot] = Math.max(matchedMarks[slot], vote.index);
    for (int i = 0; i < GROUP_SIZE; i++) {
      upstreamMarks[i] = Math.max(upstreamMarks[i], vote.upstreamMarks[i]);
    }
  }
}

package dev.orderpipe.control.health;

import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;

/**
 * The evidence that one node loses datagrams in one direction: a CUSUM of the losses above a
 * tolerated rate, kept separately for the peers with each of the three replica indexes.
 */
final class LossScore {
  /** The loss rate at which a sum neither grows nor decays. */
  private static final double TOLERATED_LOSS_RATE = 0.003;

  /**
   * Larger samples are scaled down to this size, and count at most one loss: a burst is one event.
   */
  private static final double MAX_SAMPLE_DATAGRAMS = 100;

  /** Bounds the number of datagrams that a sum needs to decay. */
  private static final double MAX_SUM = 8;

  /** At 1% loss, a run of this many datagrams without a loss has a probability below 0.01%. */
  private static final long LOSS_FREE_RUN_DATAGRAMS = 1000;

  /** A run of this many datagrams without a loss shows that there is no background loss. */
  private static final long CLEAN_PATH_DATAGRAMS = 5000;

  /** At 1% loss, the sums approach their bound within this many datagrams. */
  private static final long MIN_HISTORY_DATAGRAMS = 3000;

  /** A socket overflow can span a few samples, so a sample that looks like one counts less. */
  private static final double BURST_WEIGHT = 0.3;

  private static final int MIN_BURST_LOSSES = 4;
  private static final double MIN_BURST_LOSS_RATIO = 0.1;

  private final double[] sums = new double[NodeId.GROUP_SIZE];
  private final long[] pendingReceivedCounts = new long[NodeId.GROUP_SIZE];
  private final long[] pendingLostCounts = new long[NodeId.GROUP_SIZE];
  private final LossFreeCounter run;
  private final int ownReplicaIndex;
  private long datagramsSinceLoss;
  private double datagramsSinceReset;
  private boolean hasNewLoss;

  LossScore(int ownReplicaIndex) {
    this(ownReplicaIndex, LOSS_FREE_RUN_DATAGRAMS);
  }

  /** A run of {@code lossFreeRunDatagrams} without a loss clears the sums. */
  LossScore(int ownReplicaIndex, long lossFreeRunDatagrams) {
    this.ownReplicaIndex = ownReplicaIndex;
    run = new LossFreeCounter(lossFreeRunDatagrams);
  }

  void addCounts(int peerReplicaIndex, long receivedCount, long lostCount) {
    pendingReceivedCounts[peerReplicaIndex] += receivedCount;
    pendingLostCounts[peerReplicaIndex] += lostCount;
  }

  /**
   * Takes datagrams whose losses the peer's fault explains. It also explains those that were
   * counted before it was found.
   */
  void addExplainedCount(int peerReplicaIndex, long receivedCount) {
    sums[peerReplicaIndex] =
        Math.max(0, sums[peerReplicaIndex] - receivedCount * TOLERATED_LOSS_RATE);
  }

  /**
   * Takes the added counts as one sample per replica index, because a burst affects all of its
   * links.
   */
  void updateSums() {
    hasNewLoss = false;
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      if (pendingReceivedCounts[replicaIndex] + pendingLostCounts[replicaIndex] > 0) {
        addSample(
            replicaIndex, pendingReceivedCounts[replicaIndex], pendingLostCounts[replicaIndex]);
      }
    }
    Arrays.fill(pendingReceivedCounts, 0);
    Arrays.fill(pendingLostCounts, 0);
  }

  private void addSample(int peerReplicaIndex, long receivedCount, long lostCount) {
    sums[peerReplicaIndex] =
        Math.clamp(sums[peerReplicaIndex] + computeExcess(receivedCount, lostCount), 0, MAX_SUM);
    datagramsSinceReset += Math.min((double) receivedCount, MAX_SAMPLE_DATAGRAMS);
    hasNewLoss |= lostCount > 0;
    datagramsSinceLoss = lostCount > 0 ? 0 : datagramsSinceLoss + receivedCount;
    // Datagrams between nodes with equal replica indexes may never leave the machine, so their
    // arrival proves
    // nothing.
    run.addSample(peerReplicaIndex == ownReplicaIndex ? 0 : receivedCount, lostCount);
    if (run.isComplete()) {
      Arrays.fill(sums, 0);
    }
  }

  private static double computeExcess(long receivedCount, long lostCount) {
    if (lostCount >= MIN_BURST_LOSSES && lostCount >= MIN_BURST_LOSS_RATIO * receivedCount) {
      return BURST_WEIGHT;
    }
    double scale = Math.min(1, MAX_SAMPLE_DATAGRAMS / (receivedCount + lostCount));
    return Math.min(1, lostCount * scale) - receivedCount * scale * TOLERATED_LOSS_RATE;
  }

  /** Returns whether the latest {@link #updateSums} included a loss. */
  boolean hasNewLoss() {
    return hasNewLoss;
  }

  /** Returns whether low evidence shows a low loss rate, and not merely a recent start. */
  boolean hasHistory() {
    return datagramsSinceReset >= MIN_HISTORY_DATAGRAMS;
  }

  boolean isPathClean() {
    return datagramsSinceLoss >= CLEAN_PATH_DATAGRAMS;
  }

  /**
   * Returns the excess losses without those of the worst replica index, which one faulty peer, link
   * or machine at the other end would explain.
   */
  double getEvidence() {
    return getTotalExcess() - Math.max(sums[0], Math.max(sums[1], sums[2]));
  }

  double getExcess(int peerReplicaIndex) {
    return sums[peerReplicaIndex];
  }

  double getTotalExcess() {
    return sums[0] + sums[1] + sums[2];
  }

  void reset() {
    datagramsSinceReset = 0;
    Arrays.fill(sums, 0);
  }
}

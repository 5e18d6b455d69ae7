package dev.orderpipe.protocol;

import java.util.List;
import java.util.SortedMap;

/**
 * What one node says about itself and its partition.
 *
 * @param caughtUp false while the node is recovering
 * @param leader whether the node is a sequencer that leads {@code view}
 * @param available whether the node believes that every group has a live majority
 * @param digests the node's own digest at a few recent sequence numbers that all replicas share
 * @param ejections the ejected slots of the committed membership, as far as this node knows it
 * @param detail the progress of a recovery, or of the file verification after it; otherwise empty
 */
public record NodeStatus(
    boolean caughtUp,
    boolean leader,
    boolean available,
    long view,
    int epoch,
    long appliedSequence,
    SortedMap<Long, Long> digests,
    List<Ejection> ejections,
    String detail,
    Assessment assessment) {
  /** An ejected slot and the cause. */
  public record Ejection(NodeId node, String cause) {}

  /**
   * What only a sequencer knows about its partition.
   *
   * @param tradingDay the current date as yyyymmdd, or 0 if unknown
   * @param tradingDaySequence the sequence number at which {@code tradingDay} last changed
   * @param endOfDaySequence the one at which the open orders last expired, or 0
   * @param lowDisk whether gateways are told to refuse new orders and transfers
   * @param stalled whether the log or the stages have had work for a second without any progress
   * @param cause names the nodes that are not live or are low on disk space
   * @param warning a fault that refuses no request; otherwise empty
   */
  public record Assessment(
      int tradingDay,
      long tradingDaySequence,
      long endOfDaySequence,
      boolean lowDisk,
      boolean stalled,
      String cause,
      String warning) {

    public static final Assessment NONE = new Assessment(0, 0, 0, false, false, "", "");
  }

  /** Creates the status of a stage replica. */
  public NodeStatus(
      boolean caughtUp,
      boolean leader,
      boolean available,
      long view,
      int epoch,
      long appliedSequence,
      SortedMap<Long, Long> digests,
      List<Ejection> ejections,
      String detail) {
    this(
        caughtUp,
        leader,
        available,
        view,
        epoch,
        appliedSequence,
        digests,
        ejections,
        detail,
        Assessment.NONE);
  }
}

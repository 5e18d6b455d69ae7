package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.VoteDecoder;
import dev.orderpipe.consensus.store.codec.VoteEncoder;
import dev.orderpipe.protocol.Buffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a member must remember besides its log.
 *
 * @param diskId random; it changes whenever the disk is opened without a proof
 * @param revision counts the changes of this record
 * @param view the highest view that the member has promised
 * @param logView the last view whose initial log the member held durably
 * @param durableFrameNumber the frame through which the log must be intact for {@code logView}
 * @param lostRank an upper bound of a log that the member has lost, or {@link LogRank#NONE}
 * @param incarnations the highest known incarnation of each replica index
 */
public record Vote(
    long diskId,
    long revision,
    long view,
    long logView,
    long durableFrameNumber,
    LogRank lostRank,
    List<Long> incarnations) {
  static final Vote INITIAL = new Vote(0, 0, 0, 0, 0, LogRank.NONE, List.of(0L, 0L, 0L));

  public Vote withView(long newView) {
    return new Vote(
        diskId, revision + 1, newView, logView, durableFrameNumber, lostRank, incarnations);
  }

  /** Records that the frames through {@code frameNumber} hold the initial log of the view. */
  public Vote withInstalledView(long frameNumber) {
    return new Vote(diskId, revision + 1, view, view, frameNumber, LogRank.NONE, incarnations);
  }

  public Vote withIncarnation(int replicaIndex, long incarnation) {
    List<Long> changed = new ArrayList<>(incarnations);
    changed.set(replicaIndex, incarnation);
    return new Vote(
        diskId, revision + 1, view, logView, durableFrameNumber, lostRank, List.copyOf(changed));
  }

  /** Records the result of checking the disk at start-up. */
  Vote withDiskState(long newDiskId, long frameNumber, LogRank newLostRank) {
    return new Vote(newDiskId, revision + 1, view, logView, frameNumber, newLostRank, incarnations);
  }

  static Vote decode(Buffer buffer, int offset) {
    VoteDecoder vote =
        new VoteDecoder()
            .wrap(buffer, offset, VoteDecoder.BLOCK_LENGTH, VoteDecoder.SCHEMA_VERSION);
    return new Vote(
        vote.diskId(),
        vote.revision(),
        vote.view(),
        vote.logView(),
        vote.durableFrameNumber(),
        new LogRank(vote.lostLogView(), vote.lostIndex()),
        List.of(vote.incarnations(0), vote.incarnations(1), vote.incarnations(2)));
  }

  void encode(Buffer buffer, int offset) {
    new VoteEncoder()
        .wrap(buffer, offset)
        .diskId(diskId)
        .revision(revision)
        .view(view)
        .logView(logView)
        .durableFrameNumber(durableFrameNumber)
        .lostLogView(lostRank.logView())
        .lostIndex(lostRank.index())
        .putIncarnations(incarnations.get(0), incarnations.get(1), incarnations.get(2));
  }
}

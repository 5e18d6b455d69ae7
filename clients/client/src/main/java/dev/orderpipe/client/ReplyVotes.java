package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.reply.ReplyRunQueue;
import dev.orderpipe.protocol.reply.ReplyRunReader;
import dev.orderpipe.protocol.reply.ReplyRuns;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest reply runs of each reply replica for the requests of a window. Two equal ones of one
 * epoch confirm them: a run holds the chained digest of all stages, and each replica votes for
 * other upstream replicas. A replica that has made this comparison itself sends a confirmed run.
 */
final class ReplyVotes {
  /** The index in {@link #runsByReplica} of the runs that any replica has sent as confirmed. */
  static final int CONFIRMED_INDEX = NodeId.GROUP_SIZE;

  private final ReplyRunQueue[] runsByReplica = new ReplyRunQueue[CONFIRMED_INDEX + 1];
  private final ReplyRunReader reader = new ReplyRunReader();
  private final RequestWindow window;
  private long confirmedSequence;
  private int epoch;

  ReplyVotes(RequestWindow window) {
    this.window = window;
    Arrays.setAll(runsByReplica, _ -> new ReplyRunQueue());
  }

  /**
   * Takes the runs from {@code offset} to {@code endOffset}. They replace the replica's earlier
   * ones: after a divergence it is rebuilt and answers anew.
   */
  void addVotes(int replicaIndex, int voteEpoch, Buffer buffer, int offset, int endOffset) {
    if (voteEpoch < epoch) {
      return;
    }
    if (voteEpoch > epoch) {
      clear();
      epoch = voteEpoch;
    }
    for (;
        ReplyRuns.hasRun(buffer, offset, endOffset);
        offset += ReplyRuns.getLength(buffer, offset)) {
      if (ReplyRuns.getStartNumber(buffer, offset) >= window.getStartNumber()
          && ReplyRuns.getEndNumber(buffer, offset) <= window.getEndNumber()) {
        runsByReplica[replicaIndex].putRun(buffer, offset);
      }
    }
  }

  /** Returns the sequence number of the last confirmed reply, or 0. */
  long getConfirmedSequence() {
    return confirmedSequence;
  }

  boolean isOldestConfirmed() {
    return findConfirmedQueue() != null;
  }

  /** Passes the confirmed replies to the window, in request order. */
  void reportConfirmedReplies() {
    for (ReplyRunQueue runs = findConfirmedQueue(); runs != null; runs = findConfirmedQueue()) {
      confirmedSequence = ReplyRuns.getLastSequence(runs.getBuffer(), runs.getStartOffset());
      window.reportReplies(reader.wrap(runs.getBuffer(), runs.getStartOffset()));
      for (ReplyRunQueue queue : runsByReplica) {
        while (queue.hasRunBefore(window.getStartNumber())) {
          queue.removeOldestRun();
        }
      }
    }
  }

  boolean hasUnconfirmedVote() {
    boolean hasVote = false;
    for (ReplyRunQueue runs : runsByReplica) {
      hasVote |= !runs.isEmpty();
    }
    return hasVote;
  }

  void clear() {
    epoch = 0;
    for (ReplyRunQueue runs : runsByReplica) {
      runs.clear();
    }
  }

  /**
   * Returns a queue whose oldest run answers the oldest request, and is confirmed or equals that of
   * another.
   */
  private @Nullable ReplyRunQueue findConfirmedQueue() {
    long number = window.getStartNumber();
    if (runsByReplica[CONFIRMED_INDEX].startsAt(number)) {
      return runsByReplica[CONFIRMED_INDEX];
    }
    ReplyRunQueue previous = runsByReplica[NodeId.GROUP_SIZE - 1];
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      ReplyRunQueue runs = runsByReplica[replicaIndex];
      if (runs.startsAt(number) && previous.startsAt(number) && runs.hasSameOldestRun(previous)) {
        return runs;
      }
      previous = runs;
    }
    return null;
  }
}

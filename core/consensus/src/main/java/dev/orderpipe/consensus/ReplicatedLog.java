package dev.orderpipe.consensus;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.Buffer;

/**
 * One member's access to a log of opaque entries, replicated over three members. Indexes count from
 * 1. Polling thread only.
 *
 * <p>The {@link LogListener} is called from {@link #doWork} only. A cycle of the owner should pass
 * up the received messages, call {@link #doWork}, {@link #append} and then {@link #flush}.
 */
public interface ReplicatedLog extends Agent {
  /** The result of {@link #getLeaderReplicaIndex} while no view is established. */
  int NO_LEADER = -1;

  MemberState getState();

  /** True from {@link LogListener#onLeadershipGained} to {@link LogListener#onLeadershipLost}. */
  boolean isLeader();

  long getView();

  /** Returns the replica index of the leader of the established view, or {@link #NO_LEADER}. */
  int getLeaderReplicaIndex();

  /** Returns the index of the last entry or snapshot that the listener has received. */
  long getCommitIndex();

  /** Returns the index of the last entry in this member's log, committed or not. */
  long getLastIndex();

  /**
   * Sets whether a follower acknowledges entries on receipt, for the leader's {@link
   * #readReplicated}.
   */
  void setAcknowledgesReceipts(boolean acknowledgesReceipts);

  /**
   * Passes the entry at {@code index}, which follows {@link #getCommitIndex}, to {@code handler} if
   * two members hold it, on disk or in memory. It will be committed unless both fail before that.
   */
  void readReplicated(long index, EntryHandler handler);

  /**
   * Returns whether this member's log has that entry, which must follow {@link #getCommitIndex}.
   */
  boolean containsEntry(long index, long digest);

  /**
   * Returns whether this member leads, and a disk write that is free to start has space for an
   * entry of the maximum size. The disk thereby clocks the batches: the caller accumulates requests
   * while the result is false. It becomes true only through events that wake the polling thread.
   */
  boolean canAppend();

  /** Returns the payload length above which the network currently loses an entry too often. */
  int getPreferredPayloadBytes();

  /** Copies {@code payload} into a new entry and returns its index. Requires {@link #canAppend}. */
  long append(Buffer payload, int offset, int length);

  /**
   * Like {@link #append}, for an entry of another group's log, which keeps its view and so its
   * digest.
   */
  long appendCopy(long view, Buffer payload, int offset, int length);

  /** Starts one disk write for the entries appended so far, and queues them for the followers. */
  void flush();

  /**
   * Returns whether the member at {@code replicaIndex} runs, and is clearly slower than both
   * others.
   */
  boolean isSlow(int replicaIndex);

  /** Makes the leader give up its view. Has no effect on other members. */
  void abdicate(String cause);

  /**
   * Tells the leader that a client refuses requests as overloaded. If the leader is slow or
   * excluded, no rule against flapping then delays its handover.
   */
  void recordRefusal();

  /**
   * Tells the leader that a client refuses only the excess over the partition's capacity. Any
   * leader would be slower than its followers then, so it keeps its view.
   */
  void recordSaturation();

  /**
   * Excludes {@code replicaIndex} from leading as long as the other two members are responsive. An
   * excluded leader offers a handover. Every member should make this call when it applies a
   * membership change.
   */
  void setExcluded(int replicaIndex, boolean excluded);

  /**
   * Reads about 1 MiB of committed entries in the background, starting at {@code firstIndex}, which
   * must not exceed {@link #getCommitIndex}. Entries that are damaged or missing on the local disk
   * are read from a peer. At most one read may be outstanding.
   */
  void readCommitted(long firstIndex, ReadHandler handler);

  /**
   * Stores, in the background, the listener's state after the entry at {@link #getCommitIndex}.
   * {@code state} has at most 1 MiB, and the log takes ownership of it.
   */
  void saveSnapshot(byte[] state);

  /** Returns the index of the newest snapshot that is durable on this member, or 0. */
  long getDurableSnapshotIndex();

  /**
   * Declares that nobody will read the entries through {@code index} again. The newest snapshot at
   * or before {@code index} becomes the base: a rebuilt member restores it and then receives all
   * later entries. The newest snapshot of all becomes the resume point, which a restarted or
   * lagging member restores instead. Older segments are deleted once they exceed the retention.
   */
  void trim(long index);
}

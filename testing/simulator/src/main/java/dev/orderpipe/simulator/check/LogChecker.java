package dev.orderpipe.simulator.check;

import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.control.state.ControlRecordDecoder;
import dev.orderpipe.control.state.SplitRecord;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.SlotReplacedDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.LongArrayList;

/**
 * Checks that a partition has one committed log: no view change, power loss or damaged disk ever
 * changes or drops an entry that any sequencer has delivered.
 */
public final class LogChecker {
  /** By index; the entry at 0 is the initial digest. */
  private final LongArrayList digests = new LongArrayList();

  private final BatchReader reader = new BatchReader();
  private final Set<Long> ledViews = new HashSet<>();
  private final int[] generations = new int[NodeId.COUNT];
  private final KeyChecker keys = new KeyChecker();
  private final RequestChecker requests;
  private final SplitHistory history;
  private final Map<Long, List<Runnable>> commitActionsByIndex = new HashMap<>();
  private int replacementCount;
  private long lastSequence;

  LogChecker(RequestChecker requests, SplitHistory history) {
    this.history = history;
    this.requests = requests;
    digests.addLong(0);
  }

  /** Returns a listener that checks what the log of {@code node} passes to {@code delegate}. */
  public LogListener observeMember(NodeId node, LogListener delegate) {
    return observeMember(node, /* viewOffset= */ 0, delegate);
  }

  /**
   * Like the other form, for a member of a second site, whose views count from {@code viewOffset}.
   */
  public LogListener observeMember(NodeId node, long viewOffset, LogListener delegate) {
    return new LogListener() {
      private long deliveredIndex;

      @Override
      public void onEntry(
          long index, long view, long digest, Buffer payload, int offset, int length) {
        if (index != ++deliveredIndex) {
          throw createFailure(node + " delivered entry " + index + " instead of " + deliveredIndex);
        }
        if (index == digests.size()) {
          appendEntry(digest, payload, offset, length);
        }
        checkCommitted(node, index, digest);
        delegate.onEntry(index, view, digest, payload, offset, length);
      }

      @Override
      public void restoreSnapshot(long index, long digest, byte[] state) {
        checkCommitted(node, index, digest);
        deliveredIndex = index;
        delegate.restoreSnapshot(index, digest, state);
      }

      @Override
      public void onLeadershipGained(long view) {
        if (!ledViews.add(viewOffset + view)) {
          throw createFailure(node + " leads view " + view + ", which already had a leader");
        }
        delegate.onLeadershipGained(view);
      }

      @Override
      public void onLeadershipLost() {
        delegate.onLeadershipLost();
      }
    };
  }

  /** Returns the sequence number of the last committed record. */
  public long getLastSequence() {
    return lastSequence;
  }

  /** Returns the number of views that have had a leader. */
  public int getLedViewCount() {
    return ledViews.size();
  }

  public KeyChecker getKeyChecker() {
    return keys;
  }

  public int getReplacementCount() {
    return replacementCount;
  }

  /** Returns the committed generation of a slot. */
  public int getGeneration(NodeId node) {
    return generations[node.index()];
  }

  /** Runs {@code action} as soon as any entry is committed at {@code index}. */
  void runAfterCommit(long index, Runnable action) {
    if (index < digests.size()) {
      action.run();
    } else {
      commitActionsByIndex.computeIfAbsent(index, _ -> new ArrayList<>()).add(action);
    }
  }

  long getDigest(long index) {
    return digests.getLong((int) index);
  }

  private void checkCommitted(NodeId node, long index, long digest) {
    if (index >= digests.size()) {
      throw createFailure(node + " applied entry " + index + ", which is not committed");
    }
    if (digests.getLong((int) index) != digest) {
      throw createFailure(node + " has another entry " + index + " than was committed before");
    }
  }

  void appendEntry(long digest, Buffer payload, int offset, int length) {
    BatchReader batch = reader.wrap(payload, offset, length);
    long firstSequence = batch.getFirstSequence();
    digests.addLong(digest);
    while (batch.next()) {
      if (batch.getSequence() != ++lastSequence) {
        throw createFailure(
            "the log has sequence " + batch.getSequence() + " instead of " + lastSequence);
      }
      requests.addRecord(batch);
      keys.addRecord(batch);
      if (batch.getSessionId() == Sessions.SEQUENCER
          && batch.getType() == SlotReplacedDecoder.TEMPLATE_ID) {
        int nodeIndexOffset = batch.getBodyOffset() + SlotReplacedDecoder.nodeIndexEncodingOffset();
        generations[batch.getBuffer().getByte(nodeIndexOffset)] = ++replacementCount;
      }
    }
    if (history.isRecording()) {
      batch.reset();
      if (batch.next()
          && batch.getSessionId() == Sessions.SEQUENCER
          && ControlRecordDecoder.decodeRecord(batch) instanceof SplitRecord record) {
        history.onSplitRecord(record, firstSequence);
      }
      Buffer copy = new Buffer(Arrays.copyOfRange(payload.byteArray(), offset, offset + length));
      history.addEvent(
          firstSequence, child -> child.getLogChecker().appendEntry(digest, copy, 0, length));
    }
    Objects.requireNonNullElse(
            commitActionsByIndex.remove(digests.size() - 1L), List.<Runnable>of())
        .forEach(Runnable::run);
  }

  private static CheckFailure createFailure(String detail) {
    return new CheckFailure(LogChecker.class, detail);
  }
}

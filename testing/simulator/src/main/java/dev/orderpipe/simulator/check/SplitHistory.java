package dev.orderpipe.simulator.check;

import dev.orderpipe.control.state.SplitRecord;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats what the checkers of a parent have seen for those of its child, through the fork. The
 * child's nodes must then agree with the parent's until there, and with one model afterwards.
 */
public final class SplitHistory {
  /** Reacts to a committed record about a split, before any node does. */
  public interface Listener {
    void onSplitRecord(SplitRecord record, long sequence);
  }

  private final List<Consumer<PartitionCheckers>> events = new ArrayList<>();

  /** With the last sequence number that each shares. */
  private final Map<PartitionCheckers, Long> children = new LinkedHashMap<>();

  private final Map<Long, PartitionCheckers> childrenByAttempt = new HashMap<>();
  private final PartitionCheckers owner;
  private @Nullable Listener listener;
  private long firstOwnSequence;

  SplitHistory(PartitionCheckers owner) {
    this.owner = owner;
  }

  /** Must precede the first entry. Without it, nothing is kept. */
  public void startRecording(Listener newListener) {
    listener = newListener;
  }

  public PartitionCheckers getChild(long attempt) {
    return Objects.requireNonNull(childrenByAttempt.get(attempt));
  }

  /** Returns 0 unless this is the history of a child. */
  public long getFirstOwnSequence() {
    return firstOwnSequence;
  }

  boolean isRecording() {
    return listener != null;
  }

  /** Takes the first observation of something about the record with {@code sequence}. */
  void addEvent(long sequence, Consumer<PartitionCheckers> event) {
    events.add(event);
    children.forEach(
        (child, lastSequence) -> {
          if (sequence <= lastSequence) {
            event.accept(child);
          }
        });
  }

  /** Precedes the event of the record's entry. */
  void onSplitRecord(SplitRecord record, long sequence) {
    if (listener == null || sequence < firstOwnSequence) {
      return;
    }
    switch (record) {
      case SplitRecord.SplitPrepared(SplitPlan plan) -> {
        PartitionCheckers child = new PartitionCheckers();
        child.getHistory().firstOwnSequence = Long.MAX_VALUE;
        child.getHistory().startRecording(listener);
        events.forEach(event -> event.accept(child));
        children.put(child, Long.MAX_VALUE);
        childrenByAttempt.put(plan.attempt(), child);
      }
      case SplitRecord.SplitCancelled _ ->
          children.replaceAll((_, last) -> Math.min(last, sequence));
      case SplitRecord.SplitCommitted(SplitCommit commit) when !commit.isChild() -> {
        PartitionCheckers child = getChild(commit.plan().attempt());
        children.put(child, sequence - 1);
        child.getHistory().firstOwnSequence = sequence;
        child
            .getRequestChecker()
            .forkControlLog(owner.getRequestChecker().getControlLog(), sequence - 1);
      }
      default -> {}
    }
    listener.onSplitRecord(record, sequence);
  }
}

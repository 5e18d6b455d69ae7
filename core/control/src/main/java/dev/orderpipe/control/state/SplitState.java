package dev.orderpipe.control.state;

import dev.orderpipe.control.state.SplitRecord.SplitCancelled;
import dev.orderpipe.control.state.SplitRecord.SplitCommitted;
import dev.orderpipe.control.state.SplitRecord.SplitPrepared;
import dev.orderpipe.control.state.SplitRecord.SplitReserved;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.slot.SplitMessage.AttemptState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The splits in a log, including those that a child shares with its ancestors. */
public final class SplitState {
  private static final int FORK_BYTES = 2 * Long.BYTES + SplitPlan.MAX_ENCODED_BYTES;

  /** A committed split, and the attempt that led to it. */
  public record Fork(Split split, SplitPlan plan) {}

  /** Oldest first. */
  private final List<Fork> forks = new ArrayList<>();

  private long version;
  private int mapVersion;
  private SplitPlan reserved = SplitPlan.NONE;
  private SplitPlan pending = SplitPlan.NONE;
  private long lastAttempt;

  /** Null until the first split. */
  private @Nullable HashRange range;

  SplitState() {}

  /** Returns the sequence number of the record that last changed this state, or 0. */
  public long getVersion() {
    return version;
  }

  /** Returns the version of the {@link PartitionMap} with the newest split in this log. */
  public int getMapVersion() {
    return mapVersion;
  }

  /** Returns the cluster's newest reservation, if this is partition 0. */
  public SplitPlan getReservedPlan() {
    return reserved;
  }

  /** Returns the split that is prepared, and neither committed nor cancelled. */
  public SplitPlan getPendingPlan() {
    return pending;
  }

  /** Returns the highest attempt that was prepared or cancelled. No lower one can be prepared. */
  public long getLastAttempt() {
    return lastAttempt;
  }

  public List<Split> listSplits() {
    return forks.stream().map(Fork::split).toList();
  }

  public Optional<Fork> findFork(int child) {
    return forks.stream().filter(fork -> fork.split().child() == child).findFirst();
  }

  /**
   * Returns the first split of {@code partition} in {@code map} that this log lacks. The log then
   * claims accounts that the child of that split owns.
   */
  public Optional<Split> findLostSplit(PartitionMap map, int partition) {
    List<Split> logged = listSplits();
    return map.getSplits().stream()
        .filter(split -> split.parent() == partition && !logged.contains(split))
        .findFirst();
  }

  /** Returns 0 unless a split has created {@code partition}. It allocates nothing. */
  long findForkSequence(int partition) {
    for (int index = 0; index < forks.size(); index++) {
      if (forks.get(index).split().child() == partition) {
        return forks.get(index).split().forkSequence();
      }
    }
    return 0;
  }

  public AttemptState getAttemptState(long attempt) {
    if (forks.stream().anyMatch(fork -> fork.plan().attempt() == attempt)) {
      return AttemptState.COMMITTED;
    } else if (attempt > lastAttempt) {
      return AttemptState.UNKNOWN;
    }
    return pending.exists() && pending.attempt() == attempt
        ? AttemptState.PENDING
        : AttemptState.CANCELLED;
  }

  /** Returns the hashes of the partition that has {@code settings}. */
  public HashRange getRange(PartitionSettings settings) {
    return range != null
        ? range
        : PartitionMap.getInitialRange(settings.partition(), settings.partitionCount());
  }

  void applyRecord(SplitRecord record, long sequence) {
    version = sequence;
    switch (record) {
      case SplitReserved(SplitPlan plan) -> reserved = plan;
      case SplitPrepared(SplitPlan plan) -> {
        Invariants.check(
            !pending.exists() && plan.attempt() > lastAttempt,
            "a prepared attempt is the only one, and the newest",
            plan.attempt(),
            lastAttempt);
        pending = plan;
        lastAttempt = plan.attempt();
      }
      case SplitCancelled(long attempt) -> {
        pending = pending.attempt() <= attempt ? SplitPlan.NONE : pending;
        lastAttempt = Math.max(lastAttempt, attempt);
      }
      case SplitCommitted(SplitCommit commit) -> {
        Invariants.check(commit.plan().equals(pending), "only the pending split commits");
        forks.add(new Fork(commit.toSplit(sequence), pending));
        pending = SplitPlan.NONE;
        reserved = commit.isChild() ? SplitPlan.NONE : reserved;
        mapVersion = commit.mapVersion();
        range = commit.getOwnedRange();
      }
    }
  }

  int getMaxEncodedBytes() {
    return 4 * Long.BYTES
        + 2 * (Integer.BYTES + SplitPlan.MAX_ENCODED_BYTES)
        + forks.size() * FORK_BYTES;
  }

  void writeTo(ByteBuffer output) {
    reserved.writeTo(output.putLong(version).putLong(lastAttempt).putInt(mapVersion));
    pending.writeTo(output);
    output.putInt(forks.size());
    for (Fork fork : forks) {
      fork.plan().writeTo(output);
      output.putLong(fork.split().boundaryHash()).putLong(fork.split().forkSequence());
    }
    if (range != null) {
      output.putLong(range.firstHash()).putLong(range.lastHash());
    }
  }

  void readFrom(ByteBuffer input) {
    version = input.getLong();
    lastAttempt = input.getLong();
    mapVersion = input.getInt();
    reserved = SplitPlan.readFrom(input);
    pending = SplitPlan.readFrom(input);
    forks.clear();
    for (int count = input.getInt(); count > 0; count--) {
      SplitPlan plan = SplitPlan.readFrom(input);
      forks.add(
          new Fork(new Split(plan.parent(), plan.child(), input.getLong(), input.getLong()), plan));
    }
    range = forks.isEmpty() ? null : new HashRange(input.getLong(), input.getLong());
  }
}

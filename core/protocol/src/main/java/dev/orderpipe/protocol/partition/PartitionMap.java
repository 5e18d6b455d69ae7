package dev.orderpipe.protocol.partition;

import dev.orderpipe.protocol.Ranges;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable assignment of accounts to partitions. Each partition owns one {@link HashRange}.
 * The initial partitions have equal ranges, and each {@link Split} adds the next partition number.
 */
public final class PartitionMap {
  public static final int MAX_PARTITION_COUNT = 1024;

  private final List<Split> splits;

  /** By partition. */
  private final List<HashRange> ranges;

  /** The first hash of every range, ascending, with the sign bit inverted for a signed search. */
  private final long[] searchKeys;

  private final int[] partitionsBySearchIndex;

  private PartitionMap(List<Split> splits, List<HashRange> ranges) {
    this.splits = List.copyOf(splits);
    this.ranges = List.copyOf(ranges);
    searchKeys =
        ranges.stream().mapToLong(range -> range.firstHash() ^ Long.MIN_VALUE).sorted().toArray();
    partitionsBySearchIndex = new int[ranges.size()];
    for (int partition = 0; partition < ranges.size(); partition++) {
      partitionsBySearchIndex[findSearchIndex(ranges.get(partition).firstHash())] = partition;
    }
  }

  /** Returns the map of a cluster that {@code init} created with {@code partitionCount}. */
  public static PartitionMap createUnsplit(int partitionCount) {
    Ranges.checkRange("partitions", partitionCount, 1, MAX_PARTITION_COUNT);
    return new PartitionMap(
        List.of(),
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> getInitialRange(partition, partitionCount))
            .toList());
  }

  /** Returns the range that {@code init} gave to {@code partition}. */
  public static HashRange getInitialRange(int partition, int initialCount) {
    Ranges.checkRange("partition", partition, 0, initialCount - 1L);
    return new HashRange(
        computeFirstHash(partition, initialCount),
        computeFirstHash(partition + 1, initialCount) - 1);
  }

  /**
   * Returns the next version.
   *
   * @throws IllegalArgumentException unless the child is the next partition number, and the
   *     boundary leaves at least one hash to each side
   */
  public PartitionMap withSplit(Split split) {
    Ranges.checkRange("partitions", ranges.size() + 1L, 1, MAX_PARTITION_COUNT);
    Ranges.checkRange("child", split.child(), ranges.size(), ranges.size());
    HashRange range = ranges.get(split.parent());
    if (!range.containsHash(split.boundaryHash()) || split.boundaryHash() == range.firstHash()) {
      throw new IllegalArgumentException(
          "boundaryHash %016x does not divide the range %s of partition %d"
              .formatted(split.boundaryHash(), range, split.parent()));
    }
    List<HashRange> newRanges = new ArrayList<>(ranges);
    newRanges.set(split.parent(), new HashRange(range.firstHash(), split.boundaryHash() - 1));
    newRanges.add(new HashRange(split.boundaryHash(), range.lastHash()));
    List<Split> newSplits = new ArrayList<>(splits);
    newSplits.add(split);
    return new PartitionMap(newSplits, newRanges);
  }

  /** Returns the number of splits. */
  public int getVersion() {
    return splits.size();
  }

  public int getPartitionCount() {
    return ranges.size();
  }

  /** Returns the number of partitions before the first split. */
  public int getInitialCount() {
    return ranges.size() - splits.size();
  }

  /** Returns the splits, oldest first. */
  public List<Split> getSplits() {
    return splits;
  }

  /** Returns the split that created {@code partition}, unless that is an initial one. */
  public Optional<Split> findOrigin(int partition) {
    int index = Objects.checkIndex(partition, ranges.size()) - getInitialCount();
    return index < 0 ? Optional.empty() : Optional.of(splits.get(index));
  }

  /**
   * Returns the first sequence number that is {@code partition}'s own. Its earlier ones are copies
   * of its parent's.
   */
  public long getFirstSequence(int partition) {
    return findOrigin(partition).map(split -> split.forkSequence() + 1).orElse(0L);
  }

  /** Returns the partition that first logged what {@code partition} has at {@code sequence}. */
  public int getLoggingPartition(int partition, long sequence) {
    int initialCount = getInitialCount();
    int ancestor = partition;
    while (ancestor >= initialCount
        && sequence <= splits.get(ancestor - initialCount).forkSequence()) {
      ancestor = splits.get(ancestor - initialCount).parent();
    }
    return ancestor;
  }

  /** Returns whether {@code partition} is {@code ancestor}, or was split from it at any depth. */
  public boolean isInSubtree(int partition, int ancestor) {
    int initialCount = getInitialCount();
    int current = partition;
    while (current > ancestor && current >= initialCount) {
      current = splits.get(current - initialCount).parent();
    }
    return current == ancestor;
  }

  public HashRange getRange(int partition) {
    return ranges.get(partition);
  }

  /** Returns the owner of {@code account}. A group's ID selects that of its accounts. */
  public int getPartition(long account) {
    return searchKeys.length == 1 ? 0 : getPartitionOfHash(HashRange.hashAccount(account));
  }

  public int getPartitionOfHash(long hash) {
    return splits.isEmpty()
        ? (int) Math.unsignedMultiplyHigh(hash, searchKeys.length)
        : partitionsBySearchIndex[findSearchIndex(hash)];
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionMap map
        && ranges.size() == map.ranges.size()
        && splits.equals(map.splits);
  }

  @Override
  public int hashCode() {
    return Objects.hash(ranges.size(), splits);
  }

  @Override
  public String toString() {
    return getInitialCount() + " initial partitions, splits " + splits;
  }

  private int findSearchIndex(long hash) {
    int index = Arrays.binarySearch(searchKeys, hash ^ Long.MIN_VALUE);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the lowest hash with {@code hash * count / 2^64 >= partition}, modulo 2^64. */
  private static long computeFirstHash(int partition, int count) {
    return BigInteger.valueOf(partition)
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(count - 1L))
        .divide(BigInteger.valueOf(count))
        .longValue();
  }
}

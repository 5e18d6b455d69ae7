package dev.orderpipe.protocol.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionMapTest {
  private static final long QUARTER = 1L << 62;

  /** Ascending by hash, the partitions are 0, 3, 1 and 2. */
  private static final PartitionMap SPLIT_MAP =
      PartitionMap.createUnsplit(1)
          .withSplit(new Split(0, 1, 2L << 62, 100))
          .withSplit(new Split(1, 2, 3L << 62, 200))
          .withSplit(new Split(0, 3, QUARTER, 150));

  @Test
  void unsplitRangesMatchTheReleasedAssignment() {
    for (int count : new int[] {1, 2, 3, 7, 150, 1024}) {
      PartitionMap map = PartitionMap.createUnsplit(count);
      for (int partition = 0; partition < count; partition++) {
        HashRange range = map.getRange(partition);
        assertThat(Math.unsignedMultiplyHigh(range.firstHash(), count)).isEqualTo(partition);
        assertThat(Math.unsignedMultiplyHigh(range.lastHash(), count)).isEqualTo(partition);
        assertThat(range.lastHash() + 1)
            .isEqualTo(map.getRange((partition + 1) % count).firstHash());
      }
      for (long account = 1; account < 1000; account++) {
        assertThat(map.getPartition(account)).isEqualTo(Partitions.getPartition(account, count));
      }
    }
  }

  @Test
  void splitMovesOnlyTheUpperRangeOfTheParent() {
    PartitionMap before = PartitionMap.createUnsplit(3);
    PartitionMap after = before.withSplit(new Split(1, 3, 2L << 62, 9));
    for (long account = 1; account < 1000; account++) {
      int owner = before.getPartition(account);
      int expectedOwner = owner == 1 && HashRange.hashAccount(account) < 0 ? 3 : owner;
      assertThat(after.getPartition(account)).isEqualTo(expectedOwner);
      for (int partition = 0; partition < 4; partition++) {
        assertThat(after.getRange(partition).containsAccount(account))
            .isEqualTo(partition == expectedOwner);
      }
    }
  }

  @Test
  void boundaryHashBelongsToTheChild() {
    assertThat(SPLIT_MAP.getPartitionOfHash(QUARTER - 1)).isEqualTo(0);
    assertThat(SPLIT_MAP.getPartitionOfHash(QUARTER)).isEqualTo(3);
    assertThat(SPLIT_MAP.getPartitionOfHash(2L << 62)).isEqualTo(1);
    assertThat(SPLIT_MAP.getPartitionOfHash(-1)).isEqualTo(2);
  }

  @Test
  void tracesSequenceNumbersToAncestors() {
    assertThat(SPLIT_MAP.getLoggingPartition(2, 100)).isEqualTo(0);
    assertThat(SPLIT_MAP.getLoggingPartition(2, 101)).isEqualTo(1);
    assertThat(SPLIT_MAP.getLoggingPartition(2, 201)).isEqualTo(2);
    assertThat(SPLIT_MAP.getFirstSequence(3)).isEqualTo(151);
    assertThat(IntStream.range(0, 4).filter(partition -> SPLIT_MAP.isInSubtree(partition, 1)))
        .containsExactly(1, 2);
  }

  @Test
  void rejectsSplitThatSkipsANumberOrLeavesAnEmptyRange() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SPLIT_MAP.withSplit(new Split(0, 5, 1, 300)))
        .withMessageContaining("child");
    for (long boundaryHash : new long[] {0, QUARTER}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> SPLIT_MAP.withSplit(new Split(0, 4, boundaryHash, 300)))
          .withMessageContaining("boundaryHash");
    }
  }
}

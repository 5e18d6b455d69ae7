package dev.orderpipe.replica;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.replica.snapshot.CheckpointId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The two checkpoints that each sequencer last announced. If the other logs are destroyed, that of
 * an absent sequencer can continue only from one of its own.
 */
final class PinnedCheckpoints {
  private static final int INDEXES_PER_SEQUENCER = 2;

  private final long[] indexes = new long[INDEXES_PER_SEQUENCER * NodeId.GROUP_SIZE];
  private long version;

  /**
   * Until a sequencer's first announcement, its checkpoints are the two oldest of {@code stored}.
   */
  PinnedCheckpoints(List<CheckpointId> stored) {
    long[] oldest =
        stored.stream()
            .mapToLong(CheckpointId::index)
            .sorted()
            .distinct()
            .limit(INDEXES_PER_SEQUENCER)
            .toArray();
    Arrays.setAll(indexes, i -> oldest.length == 0 ? 0 : oldest[i % oldest.length]);
  }

  void recordAnnouncement(int replicaIndex, long stableIndex, long fallbackIndex) {
    int offset = INDEXES_PER_SEQUENCER * replicaIndex;
    if (indexes[offset] != stableIndex || indexes[offset + 1] != fallbackIndex) {
      indexes[offset] = stableIndex;
      indexes[offset + 1] = fallbackIndex;
      version++;
    }
  }

  /** Returns a number that changes with {@link #listIndexes}. */
  long getVersion() {
    return version;
  }

  Set<Long> listIndexes() {
    return Arrays.stream(indexes).boxed().collect(Collectors.toSet());
  }
}

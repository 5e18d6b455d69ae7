package dev.orderpipe.client;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import org.jspecify.annotations.Nullable;

/**
 * Compares a client's {@code cluster.toml} with the running cluster. With another initial partition
 * count it would send requests to partitions that do not own their accounts.
 */
final class SettingsCheck {
  private SettingsCheck() {}

  /** Returns a description of a difference, or null. A sequencer sends 0 for an unknown value. */
  static @Nullable String findMismatch(ClusterConfig config, SessionStatusDecoder status) {
    int initialCount = config.getPartitionMap().getInitialCount();
    if (status.partitionCount() != 0 && status.partitionCount() != initialCount) {
      return describeMismatch("partitions", initialCount, status.partitionCount());
    }
    if (status.datagramBytes() != 0 && status.datagramBytes() != config.datagramBytes()) {
      return describeMismatch("datagram_bytes", config.datagramBytes(), status.datagramBytes());
    }
    return null;
  }

  /** Returns a description of a split in {@code map} that the log of {@code partition} lacks. */
  static @Nullable String findLostSplit(
      PartitionMap map, int partition, SessionStatusDecoder status) {
    for (int version = status.mapVersion(); version < map.getVersion(); version++) {
      Split split = map.getSplits().get(version);
      if (split.parent() == partition && status.committedSequence() > split.forkSequence()) {
        return "this cluster.toml has partition %d, but partition %d of the running cluster was not split at sequence number %d"
            .formatted(split.child(), partition, split.forkSequence());
      }
    }
    return null;
  }

  private static String describeMismatch(String setting, int localValue, int clusterValue) {
    return "this cluster.toml has %s = %d, but the running cluster has %s = %d"
        .formatted(setting, localValue, setting, clusterValue);
  }
}

package dev.orderpipe.client;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.control.SessionStatusDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Compares a client's {@code cluster.toml} with the running cluster. With another partition count
 * it would send requests to partitions that do not own their accounts.
 */
final class SettingsCheck {
  private SettingsCheck() {}

  /** Returns a description of a difference, or null. A sequencer sends 0 for an unknown value. */
  static @Nullable String findMismatch(ClusterConfig config, SessionStatusDecoder status) {
    if (status.partitionCount() != 0 && status.partitionCount() != config.getPartitionCount()) {
      return describeMismatch("partitions", config.getPartitionCount(), status.partitionCount());
    }
    if (status.datagramBytes() != 0 && status.datagramBytes() != config.datagramBytes()) {
      return describeMismatch("datagram_bytes", config.datagramBytes(), status.datagramBytes());
    }
    return null;
  }

  private static String describeMismatch(String setting, int localValue, int clusterValue) {
    return "this cluster.toml has %s = %d, but the running cluster has %s = %d"
        .formatted(setting, localValue, setting, clusterValue);
  }
}

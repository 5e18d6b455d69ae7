package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.partition.PartitionMap;
import java.io.IOException;
import java.nio.file.Path;

/** Where a cluster is, and the key that reads its feed and can do nothing else. */
public record FeedAccess(ClusterConfig config, KeySource feedKey) {
  /** Reads {@code cluster.toml} and {@code keys/feed.key}. */
  public static FeedAccess read(Path clusterDirectory) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
    return new FeedAccess(directory.readConfig(), directory.getKeyFiles().readFeedKey());
  }

  /**
   * Returns the position after {@code sequence} in this cluster. It has no digest, so it detects no
   * earlier data loss: resume from a position that the subscriber has returned.
   */
  public FeedPosition getPosition(int partition, long sequence) {
    return new FeedPosition(config.clusterId(), partition, sequence);
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code position} is of this cluster. Its
   * partition may be newer than {@link #config}.
   */
  public void checkPosition(FeedPosition position) {
    if (position.clusterId() != config.clusterId()) {
      throw new IllegalArgumentException(
          "position %s does not belong to cluster %016x".formatted(position, config.clusterId()));
    }
    Ranges.checkRange("partition", position.partition(), 0, PartitionMap.MAX_PARTITION_COUNT - 1);
  }
}

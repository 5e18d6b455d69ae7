package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;

/** Where a cluster is, and the key that reads its feed and can do nothing else. */
public record FeedAccess(ClusterConfig config, Key feedKey) {
  /** Reads {@code cluster.toml} and {@code keys/feed.key}. */
  public static FeedAccess read(Path clusterDirectory) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
    return new FeedAccess(directory.readConfig(), directory.getKeyFiles().readFeedKey());
  }

  /** Returns the position after {@code sequence} in this cluster. */
  public FeedPosition getPosition(int partition, long sequence) {
    return new FeedPosition(config.clusterId(), partition, sequence);
  }
}

package dev.orderpipe.supervisor.split;

import dev.orderpipe.node.split.SplitLayout;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A supervisor's thread that keeps the splits in its cluster directory current. */
public final class SplitWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(SplitWatcher.class);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  /** Keeps the queries of all supervisors together below 100 per second. */
  private static final Duration INTERVAL_PER_HOST = Duration.ofMillis(10);

  private final ClusterDirectory directory;
  private volatile ClusterConfig nodeConfig;

  public SplitWatcher(Cluster cluster) throws IOException {
    directory = cluster.directory();
    nodeConfig = new SplitFiles(directory).readLayout(cluster.config()).getNodeConfig();
    Thread.ofPlatform().name("split-watcher").daemon().start(() -> watchSplits(cluster.config()));
  }

  /** Returns the same instance until a split changes it. Thread-safe. */
  public ClusterConfig getNodeConfig() {
    return nodeConfig;
  }

  private void watchSplits(ClusterConfig initial) {
    ClusterConfig config = initial;
    Duration interval =
        Collections.max(
            List.of(MIN_INTERVAL, INTERVAL_PER_HOST.multipliedBy(config.getHosts().size())));
    String lastFailure = "";
    try (SplitConnection connection = new SplitConnection(directory)) {
      while (true) {
        try {
          SplitLayout layout = connection.updateLayout(config);
          config = layout.config();
          if (!layout.getNodeConfig().equals(nodeConfig)) {
            nodeConfig = layout.getNodeConfig();
            LOG.info(
                "The cluster has {} partitions{}",
                config.getPartitionCount(),
                layout.pending().exists() ? ", and a pending split" : "");
          }
          lastFailure = "";
        } catch (IOException | CommandException e) {
          if (!e.toString().equals(lastFailure)) {
            LOG.error("Cannot store the cluster's splits: {}", e.toString());
          }
          lastFailure = e.toString();
        }
        Polling.sleep(interval);
      }
    } catch (IOException | RuntimeException e) {
      LOG.error("This supervisor no longer follows splits", e);
    }
  }
}

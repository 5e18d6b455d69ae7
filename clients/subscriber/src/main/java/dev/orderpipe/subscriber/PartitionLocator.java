package dev.orderpipe.subscriber;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the sequencers of partitions that {@code cluster.toml} lacks. Thread-safe. */
final class PartitionLocator {
  /** A sequencer that is silent for this long is left for the next one. */
  private static final int TIMEOUT_MS = 500;

  private final Map<Integer, TransportSettings> settingsByPartition = new ConcurrentHashMap<>();
  private final Map<Integer, Long> forkSequencesByChild = new ConcurrentHashMap<>();
  private final FeedAccess access;

  PartitionLocator(FeedAccess access) {
    this.access = access;
    for (Split split : access.config().getPartitionMap().getSplits()) {
      forkSequencesByChild.put(split.child(), split.forkSequence());
    }
    for (int partition = 0; partition < access.config().getPartitionCount(); partition++) {
      settingsByPartition.put(partition, access.config().getTransportSettings(partition));
    }
  }

  /** Throws if {@code partition} is unknown, and no sequencer that answers knows its split. */
  FeedClient createClient(Environment environment, int partition) throws IOException {
    List<String> causes = new ArrayList<>();
    // A parent has a lower number than its children.
    for (int parent = 0;
        parent < partition && !settingsByPartition.containsKey(partition);
        parent++) {
      try {
        if (settingsByPartition.containsKey(parent)) {
          addSplits(createClient(environment, parent).fetchSplits(/* sequence= */ 1).splits());
        }
      } catch (IOException e) {
        causes.add("; partition " + parent + ": " + e.getMessage());
      }
    }
    TransportSettings settings = settingsByPartition.get(partition);
    if (settings == null) {
      throw new IOException(
          "neither cluster.toml nor a sequencer has partition "
              + partition
              + String.join("", causes));
    }
    FeedClient client = new FeedClient(environment, settings, access.feedKey());
    client.setTimeoutMs(TIMEOUT_MS);
    return client;
  }

  /** Returns 0 for an initial partition. Requires that {@link #createClient} has found it. */
  long findForkSequence(int partition) {
    return forkSequencesByChild.getOrDefault(partition, 0L);
  }

  void addSplits(List<SplitUpdate> splits) {
    ClusterConfig config = access.config();
    for (SplitUpdate update : splits) {
      Site site = update.childSite();
      forkSequencesByChild.put(update.split().child(), update.split().forkSequence());
      if (site.exists()) {
        settingsByPartition.computeIfAbsent(
            update.split().child(),
            child ->
                new TransportSettings(
                    config.clusterId(),
                    child,
                    site.nodeAddresses(),
                    config.datagramBytes(),
                    config.compression(),
                    SlotTable.INITIAL,
                    List.of(),
                    0,
                    site.id()));
      }
    }
  }
}

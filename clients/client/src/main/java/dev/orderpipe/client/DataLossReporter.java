package dev.orderpipe.client;

import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the decisions that a promotion has lost to one gateway's handler. */
final class DataLossReporter {
  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

  /** By partition: a loss after which its leader has not shown yet which splits remain. */
  private final Map<Integer, DataLoss> unverifiedLosses = new HashMap<>();

  private final RequestRouter router;

  private volatile @Nullable Consumer<DataLoss> handler;
  private boolean mustClose;

  DataLossReporter(RequestRouter router) {
    this.router = router;
  }

  /** Thread-safe. */
  void setHandler(Consumer<DataLoss> handler) {
    this.handler = handler;
  }

  /**
   * Reports the news of {@code partition}. Returns whether the gateway must close: it has no
   * handler for a loss, or has lost a split, after which its set of partitions cannot shrink.
   */
  boolean reportLosses(int partition) {
    PartitionClient client = router.getPartitions()[partition];
    DataLoss loss = client.pollDataLoss();
    if (loss != null) {
      reportLoss(loss);
      unverifiedLosses.put(partition, loss);
    }
    if (!unverifiedLosses.isEmpty() && client.getLeaderMapVersion() >= 0) {
      DataLoss verified = unverifiedLosses.remove(partition);
      if (verified != null) {
        reportLostChildren(verified, client.getLeaderMapVersion());
      }
    }
    return mustClose;
  }

  /** A split after the fork may also be one of the new timeline, whose log then has its version. */
  private void reportLostChildren(DataLoss loss, int keptVersion) {
    PartitionMap map = router.getMap();
    for (int version = keptVersion; version < map.getVersion(); version++) {
      Split split = map.getSplits().get(version);
      if (split.parent() != loss.partition() || split.forkSequence() < loss.forkSequence()) {
        continue;
      }
      mustClose = true;
      for (int partition = split.child(); partition < map.getPartitionCount(); partition++) {
        if (map.isInSubtree(partition, split.child())) {
          reportLoss(router.getPartitions()[partition].takeInheritedLoss(loss));
        }
      }
    }
  }

  private void reportLoss(DataLoss loss) {
    if (loss.isEmpty()) {
      return;
    }
    LOG.warn(
        "Partition {} has lost {}{} decisions of this gateway, after sequence number {}",
        loss.partition(),
        loss.isComplete() ? "" : "at least ",
        loss.decisions().size(),
        loss.forkSequence());
    Consumer<DataLoss> current = handler;
    if (current != null) {
      current.accept(loss);
    } else {
      loss.decisions().forEach(decision -> LOG.warn("Lost decision: {}", decision));
      mustClose = true;
    }
  }
}

package dev.orderpipe.client;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.site.Site;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Fetches the splits that a connection's {@link PartitionMap} lacks, oldest first. It sends nothing
 * until a message of the cluster shows a newer version.
 */
final class SplitLocator {
  private static final long MIN_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long RETRY_INTERVAL_PER_PARTITION_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private final List<PartitionLink> links;
  private final Supplier<PartitionMap> map;
  private final BiConsumer<Split, Site> listener;

  private int reportedVersion;
  private int requestedChild;
  private long nextRetryNs;
  private int retrySlot;

  /** {@code listener} must add each split to {@code map}, and its child to {@code links}. */
  SplitLocator(
      List<PartitionLink> links, Supplier<PartitionMap> map, BiConsumer<Split, Site> listener) {
    this.links = links;
    this.map = map;
    this.listener = listener;
  }

  /** Returns whether the map has every split that a message has shown. */
  boolean isCurrent() {
    return hasVersion(reportedVersion);
  }

  boolean hasVersion(int version) {
    return version <= map.get().getVersion();
  }

  /** Takes the map version in a message from {@code source}, and requests what is missing. */
  void recordVersion(PartitionLink source, int version, long nowNs) {
    if (!hasVersion(version)) {
      reportedVersion = Math.max(reportedVersion, version);
      requestNextSplit(source, /* isNextAtSource= */ hasVersion(version - 1), nowNs);
    }
  }

  void onSplitUpdate(PartitionLink source, Split split, Site childSite, long nowNs) {
    if (split.child() == links.size()) {
      listener.accept(split, childSite);
      if (!isCurrent()) {
        requestNextSplit(source, /* isNextAtSource= */ false, nowNs);
      }
    }
  }

  /** Only some partitions have logged a split, so all are asked unless {@code source} has. */
  private void requestNextSplit(PartitionLink source, boolean isNextAtSource, long nowNs) {
    int child = links.size();
    boolean isRetry = child == requestedChild;
    if (isRetry && nowNs < nextRetryNs) {
      return;
    }
    requestedChild = child;
    nextRetryNs = nowNs + Math.max(MIN_RETRY_INTERVAL_NS, child * RETRY_INTERVAL_PER_PARTITION_NS);
    boolean asksAll = isRetry || !isNextAtSource;
    retrySlot = (retrySlot + 1) % NodeId.GROUP_SIZE;
    for (PartitionLink link : links) {
      for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
        if (link == source || (asksAll && replicaIndex == retrySlot)) {
          link.requestSplit(child, NodeId.of(Role.SEQUENCER, replicaIndex));
        }
      }
    }
  }
}

package dev.orderpipe.client;

import java.util.Arrays;

/**
 * The next deadline of each partition, in a tournament tree. A poll thus costs nothing for the
 * partitions that are not due.
 */
final class DeadlineTable {
  /** Node 1 is the root, and node i holds the minimum of the nodes 2i and 2i + 1. */
  private long[] nodesNs;

  private int firstLeaf;

  /** Every partition is due at first. */
  DeadlineTable(int partitionCount) {
    firstLeaf = partitionCount;
    nodesNs = new long[2 * partitionCount];
  }

  /** The new partition is due. */
  void addPartition() {
    long[] deadlinesNs = Arrays.copyOfRange(nodesNs, firstLeaf, 2 * firstLeaf);
    nodesNs = new long[2 * ++firstLeaf];
    for (int partition = 0; partition < deadlinesNs.length; partition++) {
      setDeadline(partition, deadlinesNs[partition]);
    }
  }

  void setDeadline(int partition, long deadlineNs) {
    int node = firstLeaf + partition;
    nodesNs[node] = deadlineNs;
    for (; node > 1; node /= 2) {
      nodesNs[node / 2] = Math.min(nodesNs[node], nodesNs[node ^ 1]);
    }
  }

  long getEarliestDeadlineNs() {
    return nodesNs[1];
  }

  int findEarliestPartition() {
    int node = 1;
    while (node < firstLeaf) {
      node = nodesNs[2 * node] == nodesNs[node] ? 2 * node : 2 * node + 1;
    }
    return node - firstLeaf;
  }
}

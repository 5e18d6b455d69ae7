package dev.orderpipe.protocol.partition;

import dev.orderpipe.protocol.Ranges;

/**
 * One committed split of a partition.
 *
 * @param boundaryHash {@code parent} keeps the hashes below it, and {@code child} gets the others
 * @param forkSequence the last sequence number that the logs of both partitions share
 */
public record Split(int parent, int child, long boundaryHash, long forkSequence) {
  public Split {
    Ranges.checkRange("parent", parent, 0, child - 1L);
    Ranges.checkRange("forkSequence", forkSequence, 0, Long.MAX_VALUE);
  }
}

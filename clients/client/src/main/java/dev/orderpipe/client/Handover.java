package dev.orderpipe.client;

/**
 * Orders a new partition's requests behind those that were submitted to its parent before the split
 * was known. The child transmits nothing until each of those has a result or was redirected.
 */
final class Handover {

  private final PartitionClient parent;
  private final PartitionClient child;

  /**
   * Exceeds the position of each request that the parent held once its own handover had finished.
   */
  private long endPosition = Long.MAX_VALUE;

  Handover(PartitionClient parent, PartitionClient child) {
    this.parent = parent;
    this.child = child;
    child.startHandover(parent);
  }

  /**
   * Releases the child's requests once the parent has none left to redirect. Returns true if it
   * did.
   */
  boolean tryFinish() {
    if (parent.getBacklog().isInHandover()) {
      return false;
    }
    // Refusals can lower the end of the parent's queue.
    endPosition =
        Math.min(endPosition, parent.getWindow().getEndPosition() + parent.getBacklog().size());
    if (parent.getWindow().getReportedPosition() < endPosition) {
      return false;
    }
    child.finishHandover();
    return true;
  }
}

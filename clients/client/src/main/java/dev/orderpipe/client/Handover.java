package dev.orderpipe.client;

/**
 * Orders a new partition's requests behind those that were submitted to its parent before the split
 * was known. The child transmits nothing until each of those has a result or was redirected.
 */
final class Handover {
  private static final long NOT_SET = -1;

  private final PartitionClient parent;
  private final PartitionClient child;

  /** The parent's {@link PartitionClient#getEndPosition} once its own handover had finished. */
  private long endPosition = NOT_SET;

  Handover(PartitionClient parent, PartitionClient child) {
    this.parent = parent;
    this.child = child;
    child.startHandover(parent);
  }

  /** Releases the child's requests if the parent can redirect no more, and returns whether. */
  boolean tryFinish() {
    if (parent.isInHandover()) {
      return false;
    }
    endPosition = endPosition == NOT_SET ? parent.getEndPosition() : endPosition;
    if (!parent.hasReportedThrough(endPosition)) {
      return false;
    }
    child.finishHandover();
    return true;
  }
}

package dev.orderpipe.gateway.dispatch;

import java.util.Arrays;

/**
 * Bounds one session thread's unanswered requests, and divides that bound equally among the
 * sessions that have any. Each partition has its own part, so a slow one takes nothing from the
 * others. The unit is one request of ordinary length. See journal/gateway-overload.md.
 */
public final class RequestQuota {
  public static final int MAX_UNITS = 32_768;
  public static final int MAX_UNITS_PER_SHARE = 16_384;

  private static final int MIN_UNITS_PER_PARTITION = 2_048;
  private static final int BYTES_PER_UNIT = 512;

  /** A session with fewer unanswered units is never paused for the others' sake. */
  private static final int MIN_BUSY_UNITS = 16;

  private final Pipeline pipeline;
  private final int threadCount;

  private int maxUnitsPerPartition;
  private int[] unitsByPartition = {};

  /** The number of shares that hold at least one unit of the partition. */
  private int[] holderCountsByPartition = {};

  /** Each of the {@code threadCount} session threads has its own part of {@link #MAX_UNITS}. */
  public RequestQuota(Pipeline pipeline, int threadCount) {
    this.pipeline = pipeline;
    this.threadCount = threadCount;
    updatePartitionCount();
  }

  private void updatePartitionCount() {
    int partitionCount = pipeline.getPartitionCount();
    maxUnitsPerPartition =
        Math.max(MAX_UNITS / threadCount / partitionCount, MIN_UNITS_PER_PARTITION);
    unitsByPartition = Arrays.copyOf(unitsByPartition, partitionCount);
    holderCountsByPartition = Arrays.copyOf(holderCountsByPartition, partitionCount);
  }

  /** Returns the cost of a request whose message has {@code byteCount} bytes. */
  public static int computeUnits(int byteCount) {
    return 1 + byteCount / BYTES_PER_UNIT;
  }

  public Share createShare() {
    return new Share();
  }

  /** One session's part of the quota. */
  public final class Share {
    private int[] heldUnits = new int[unitsByPartition.length];

    private Share() {}

    /**
     * Returns whether the session should stop reading. It reads on, and has requests refused, if a
     * pause would delay those of other partitions or last for an outage.
     */
    public boolean requiresPause() {
      return unitsByPartition.length == 1
          && (!hasCapacity(0) || delaysOthers())
          && pipeline.isAvailable(0);
    }

    /** Returns whether a pause is for the quota, and not only for the library's backlog. */
    public boolean isExhausted() {
      return !hasCapacity(0);
    }

    public boolean tryAcquire(int partition, int units) {
      if (partition >= heldUnits.length) {
        updatePartitionCount();
        heldUnits = Arrays.copyOf(heldUnits, unitsByPartition.length);
      }
      if (!hasCapacity(partition)) {
        return false;
      }
      holderCountsByPartition[partition] += heldUnits[partition] == 0 ? 1 : 0;
      heldUnits[partition] += units;
      unitsByPartition[partition] += units;
      return true;
    }

    public void releaseUnits(int partition, int units) {
      heldUnits[partition] -= units;
      unitsByPartition[partition] -= units;
      holderCountsByPartition[partition] -= heldUnits[partition] == 0 ? 1 : 0;
    }

    /** The library sends in order, so all other sessions would wait behind a longer backlog. */
    private boolean delaysOthers() {
      long units = heldUnits[0];
      return units >= MIN_BUSY_UNITS
          && units * holderCountsByPartition[0] >= unitsByPartition[0]
          && pipeline.isBacklogged();
    }

    /** A share's first request may exceed the partition's limit, so that no session starves. */
    private boolean hasCapacity(int partition) {
      long units = heldUnits[partition];
      if (units == 0) {
        return unitsByPartition[partition] < 2 * maxUnitsPerPartition;
      }
      return units < MAX_UNITS_PER_SHARE
          && unitsByPartition[partition] < maxUnitsPerPartition
          && units * holderCountsByPartition[partition] < maxUnitsPerPartition;
    }
  }
}

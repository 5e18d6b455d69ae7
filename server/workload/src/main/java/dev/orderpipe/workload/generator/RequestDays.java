package dev.orderpipe.workload.generator;

import dev.orderpipe.client.Request;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The trading days with which a run sends its requests. The first use of a block of keys fixes its
 * day, so every attempt of an ID, and every fill of an order, names the same one. Thread-safe.
 */
public final class RequestDays {
  private static final int UNASSIGNED = 0;

  private final AtomicIntegerArray daysByBlock;

  public RequestDays(Workload workload, long requestCount) {
    daysByBlock = new AtomicIntegerArray(Math.max(1, workload.getRepeatableCount(requestCount)));
  }

  /** Fixes the day of the first block, which is also that of the requests before the run. */
  public void assignFirstDay(int currentDay) {
    assignDay(0, currentDay);
  }

  public int getFirstDay() {
    return daysByBlock.get(0);
  }

  /** Returns whether {@link #assignDays} would change nothing. */
  public boolean hasDays(GeneratedRequest request) {
    return daysByBlock.get(getBlock(request.getKey())) != UNASSIGNED
        && daysByBlock.get(getBlock(request.getNamedKey())) != UNASSIGNED;
  }

  /**
   * Gives the ID of {@code request}, and that of its order, {@code currentDay} if it has no day.
   */
  public void assignDays(GeneratedRequest request, int currentDay) {
    assignDay(request.getKey(), currentDay);
    assignDay(request.getNamedKey(), currentDay);
  }

  public int getTradingDay(GeneratedRequest request) {
    return request.isUndated() ? Request.UNDATED : daysByBlock.get(getBlock(request.getKey()));
  }

  /** Returns the trading day of the order that a cancel or fill names. */
  public int getOrderDay(GeneratedRequest request) {
    return request.isOrderUndated()
        ? Request.UNDATED
        : daysByBlock.get(getBlock(request.getNamedKey()));
  }

  private void assignDay(long key, int day) {
    int block = getBlock(key);
    if (daysByBlock.get(block) == UNASSIGNED) {
      daysByBlock.compareAndSet(block, UNASSIGNED, day);
    }
  }

  /** An order with a negative key would precede the run, and is never sent. */
  private static int getBlock(long key) {
    return (int) (Math.max(0, key) / KeySpace.BLOCK_SIZE);
  }
}

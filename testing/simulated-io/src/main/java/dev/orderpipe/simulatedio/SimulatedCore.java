package dev.orderpipe.simulatedio;

/**
 * A processor that the polling threads of several processes share. Each datagram that they send or
 * receive occupies it, and no duty cycle starts meanwhile. By default datagrams cost nothing.
 */
public final class SimulatedCore {
  private long datagramCostNs;
  private int slowdownFactor;
  private long slowdownEndNs;
  private long busyUntilNs;

  public void setDatagramCostNs(long costNs) {
    datagramCostNs = costNs;
  }

  /** Multiplies the cost by {@code factor} until the simulated time {@code endNs}. */
  public void setSlowdown(int factor, long endNs) {
    slowdownFactor = factor;
    slowdownEndNs = endNs;
  }

  void chargeDatagram(long nowNs) {
    int factor = nowNs < slowdownEndNs ? slowdownFactor : 1;
    busyUntilNs = Math.max(busyUntilNs, nowNs) + factor * datagramCostNs;
  }

  long getWaitNs(long nowNs) {
    return Math.max(0, busyUntilNs - nowNs);
  }
}

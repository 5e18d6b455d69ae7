package dev.orderpipe.workload.generator;

/** A part of a run with a constant mean rate, in requests per second. */
public record Phase(int rate, int seconds) {
  public Phase {
    if (rate < 1 || seconds < 1) {
      throw new IllegalArgumentException(
          "rate=" + rate + " and seconds=" + seconds + " must both be positive");
    }
  }

  public long getRequestCount() {
    return (long) rate * seconds;
  }
}

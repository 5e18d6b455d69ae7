package dev.orderpipe.workload.generator;

/** A part of a run with a constant mean rate, in requests per second. A rate of 0 is silence. */
public record Phase(int rate, int seconds) {
  public Phase {
    if (rate < 0 || seconds < 1) {
      throw new IllegalArgumentException(
          "rate=" + rate + " must not be negative, and seconds=" + seconds + " must be positive");
    }
  }

  public long getRequestCount() {
    return (long) rate * seconds;
  }
}

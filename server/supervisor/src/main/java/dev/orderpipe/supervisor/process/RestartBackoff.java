package dev.orderpipe.supervisor.process;

/** Allows an occasional restart at once, and delays the restarts of a node that keeps failing. */
final class RestartBackoff {
  private static final long MIN_INTERVAL_NS = 500_000_000L;
  private static final long MAX_INTERVAL_NS = 8_000_000_000L;

  private long lastRestartNs;
  private long intervalNs;

  /** Returns whether a restart is due, and records it if so. */
  boolean tryRestart(long nowNs) {
    long elapsedNs = intervalNs == 0 ? Long.MAX_VALUE : nowNs - lastRestartNs;
    if (elapsedNs < intervalNs) {
      return false;
    }
    boolean outlivedInterval = elapsedNs > intervalNs + MAX_INTERVAL_NS;
    intervalNs = outlivedInterval ? MIN_INTERVAL_NS : Math.min(2 * intervalNs, MAX_INTERVAL_NS);
    lastRestartNs = nowNs;
    return true;
  }
}

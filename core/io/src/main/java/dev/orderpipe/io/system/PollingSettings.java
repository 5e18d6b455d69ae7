package dev.orderpipe.io.system;

/**
 * How a polling thread uses the operating system. The system properties {@code orderpipe.nio} and
 * {@code orderpipe.spinMicros} override the choices of the factory methods.
 *
 * @param usesNativeCalls whether to bypass NIO where the platform and the JVM's flags allow it
 * @param spinNs how long an idle thread polls before it blocks, while traffic flows
 * @param hasFreeCores whether latency-critical workers spin as well, and the disk gets a core of
 *     its own
 */
public record PollingSettings(boolean usesNativeCalls, long spinNs, boolean hasFreeCores) {
  /** For short commands: linking the C library would take longer than it saves. */
  public static final PollingSettings PORTABLE = new PollingSettings(false, 0, false);

  private static final long SPIN_MICROS = 1000;

  /**
   * For a library, which does not know whether a core is free. Spinning saves about 50 us per
   * wake-up and occupies a core under load; see journal/idle-strategy.md.
   */
  public static PollingSettings createBlocking() {
    return createWithOverrides(0, /* hasFreeCores= */ false);
  }

  /** Spins if this machine has enough cores for its {@code pollingThreadCount} threads. */
  public static PollingSettings createForMachine(long pollingThreadCount) {
    Processors processors = Processors.INITIAL;
    return createWithOverrides(
        processors.canSpin(pollingThreadCount) ? SPIN_MICROS : 0,
        processors.hasFreeCores(pollingThreadCount));
  }

  private static PollingSettings createWithOverrides(long spinMicros, boolean hasFreeCores) {
    return new PollingSettings(
        !Boolean.getBoolean("orderpipe.nio"),
        Long.getLong("orderpipe.spinMicros", spinMicros) * 1000,
        hasFreeCores);
  }
}

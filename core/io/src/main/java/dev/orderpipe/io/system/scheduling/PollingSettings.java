package dev.orderpipe.io.system.scheduling;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How a polling thread uses the operating system. Two system properties override the factory
 * methods; see journal/datagram-cost.md. {@code orderpipe.nio} avoids all native calls. It is off
 * because NIO costs more per datagram, and is for a platform on which those calls fail. {@code
 * orderpipe.spinMicros} gives a library's thread about 50 us less latency per wake-up. It is unset
 * because spinning occupies a core, and is for a gateway that has one to spare.
 *
 * @param usesNativeCalls whether to bypass NIO where the platform and the JVM's flags allow it
 * @param spinNs how long an idle thread polls before it blocks, while traffic flows
 * @param spinsForDisk whether latency-critical workers spin as well, and the disk gets a core of
 *     its own
 * @param ownCoreIndex the one of this process's cores that the thread is pinned to, or {@link
 *     #NO_CORE}. See {@link OwnCore}.
 * @param pinnedThreadCount the number of this machine's polling threads, if they are pinned
 */
public record PollingSettings(
    boolean usesNativeCalls,
    long spinNs,
    boolean spinsForDisk,
    int ownCoreIndex,
    int pinnedThreadCount) {
  public static final int NO_CORE = -1;

  /** For short commands: linking the C library would take longer than it saves. */
  public static final PollingSettings PORTABLE = new PollingSettings(false, 0, false);

  public PollingSettings(boolean usesNativeCalls, long spinNs, boolean spinsForDisk) {
    this(usesNativeCalls, spinNs, spinsForDisk, NO_CORE, /* pinnedThreadCount= */ 0);
  }

  public PollingSettings withOwnCore(int index, int threadCount) {
    return new PollingSettings(usesNativeCalls, spinNs, spinsForDisk, index, threadCount);
  }

  public boolean hasOwnCore() {
    return ownCoreIndex != NO_CORE;
  }

  /**
   * For a library, which does not know whether a core is free. Spinning saves about 50 us per
   * wake-up and occupies a core under load; see journal/idle-strategy.md.
   */
  public static PollingSettings createBlocking() {
    return create(Duration.ZERO, /* spinsForDisk= */ false);
  }

  public static PollingSettings create(Duration spinDuration, boolean spinsForDisk) {
    return new PollingSettings(
        !Boolean.getBoolean("orderpipe.nio"),
        Long.getLong("orderpipe.spinMicros", TimeUnit.MICROSECONDS.convert(spinDuration)) * 1000,
        spinsForDisk);
  }
}

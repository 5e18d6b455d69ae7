package dev.orderpipe.io.system;

import dev.orderpipe.io.system.linux.NativeFunction;
import dev.orderpipe.io.system.linux.NativeStruct;
import java.util.concurrent.TimeUnit;

/** Linux's time since the boot. Unlike {@link System#nanoTime}, it includes suspensions. */
final class UptimeClock {
  private static final int CLOCK_BOOTTIME = 7;
  private static final NativeFunction CLOCK_GETTIME = new NativeFunction("clock_gettime");
  private static final NativeStruct TIMESPEC = new NativeStruct(2 * Long.BYTES);

  private UptimeClock() {}

  static synchronized long readUptimeNs() {
    if (CLOCK_GETTIME.call(CLOCK_BOOTTIME, TIMESPEC.address) < 0) {
      return System.nanoTime();
    }
    return TimeUnit.SECONDS.toNanos(TIMESPEC.bytes.getLong(0)) + TIMESPEC.bytes.getLong(Long.BYTES);
  }
}

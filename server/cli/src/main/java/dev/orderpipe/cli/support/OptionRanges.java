package dev.orderpipe.cli.support;

import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.config.HostAndPort;
import dev.orderpipe.supervisor.support.CommandException;

/** Range checks of options, whose failure is bad input. All bounds are inclusive. */
public final class OptionRanges {
  private OptionRanges() {}

  public static void checkRange(String option, long value, long min, long max) {
    runCheck(() -> Ranges.checkRange(option, value, min, max));
  }

  public static void checkPositive(String option, long value) {
    runCheck(() -> Ranges.checkAtLeast(option, value, 1));
  }

  public static void checkPortOrZero(String option, int port) {
    checkRange(option, port, 0, HostAndPort.MAX_PORT);
  }

  private static void runCheck(Runnable check) {
    try {
      check.run();
    } catch (Ranges.OutOfRangeException e) {
      throw CommandException.forBadInput(e);
    }
  }
}

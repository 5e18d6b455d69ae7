package dev.orderpipe.io.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the idle time of a set of cores. */
final class IdleTimeMeter {
  /** Captures the core, and its ticks in the states idle and iowait. */
  private static final Pattern CORE_LINE = Pattern.compile("cpu(\\d+)(?: \\d+){3} (\\d+) (\\d+)");

  private static final int MS_PER_TICK = 10;

  private final Path statFile;
  private final BitSet cores;
  private long previousTicks;

  /** {@code statFile} has the format of Linux's {@code /proc/stat}. */
  IdleTimeMeter(Path statFile, BitSet cores) throws IOException {
    this.statFile = statFile;
    this.cores = cores;
    previousTicks = readIdleTicks();
  }

  /** Returns the sum over the cores since the previous call, or since the construction. */
  long measureIdleMs() throws IOException {
    long startTicks = previousTicks;
    previousTicks = readIdleTicks();
    return (previousTicks - startTicks) * MS_PER_TICK;
  }

  private long readIdleTicks() throws IOException {
    long ticks = 0;
    for (Matcher line = CORE_LINE.matcher(Files.readString(statFile)); line.find(); ) {
      if (cores.get(Integer.parseInt(line.group(1)))) {
        ticks += Long.parseLong(line.group(2)) + Long.parseLong(line.group(3));
      }
    }
    return ticks;
  }
}

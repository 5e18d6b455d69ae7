package dev.orderpipe.cli.traffic;

import dev.orderpipe.supervisor.support.CommandException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The time limit of each request, as a picocli mixin. */
public final class TimeoutOption {
  private static final int MAX_SECONDS = 86_400;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "30",
      description = "How long a request waits for its decision. Default: ${DEFAULT-VALUE}.")
  private double seconds;

  public Duration getTimeout() {
    if (!(seconds > 0 && seconds <= MAX_SECONDS)) {
      throw CommandException.forBadInput(
          "--timeout must be positive and at most " + MAX_SECONDS + ", but is " + seconds);
    }
    return Duration.ofNanos(Math.round(seconds * 1e9));
  }
}

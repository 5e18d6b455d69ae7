package dev.orderpipe.cli.control;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code max-price-age} command. */
@Command(
    name = "max-price-age",
    description = "Set for how long a reference price is fresh enough for a market order.")
public final class MaxPriceAgeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      required = true,
      description = "0 selects the default.")
  private int seconds;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkRange("--seconds", seconds, 0, Integer.MAX_VALUE / 1000);
    options.sendCommand(
        (operator, cause) ->
            new Request().setMaxPriceAge(Duration.ofSeconds(seconds), operator, cause),
        /* namesAccount= */ false);
    spec.commandLine().getOut().println("The maximum age of a reference price is set.");
    return 0;
  }
}

package dev.orderpipe.cli.control;

import dev.orderpipe.client.Request;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code venue-confirmation} command. */
@Command(
    name = "venue-confirmation",
    description = "Set whether cancels, replaces and expiries wait for the venue's answer.")
public final class VenueConfirmationCommand implements Callable<Integer> {
  private enum Action {
    ENABLE,
    DISABLE
  }

  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @Parameters(index = "1", paramLabel = "ACTION", description = "enable or disable.")
  private Action action;

  @Override
  public Integer call() throws IOException {
    boolean isEnabled = action == Action.ENABLE;
    options.sendCommand(
        (operator, cause) -> new Request().setVenueConfirmation(isEnabled, operator, cause),
        /* namesAccount= */ false);
    spec.commandLine()
        .getOut()
        .printf("Venue confirmation is %s.%n", isEnabled ? "enabled" : "disabled");
    return 0;
  }
}

package dev.orderpipe.cli.traffic;

import dev.orderpipe.client.SessionRefusedException;
import dev.orderpipe.supervisor.support.CommandException;
import picocli.CommandLine.Option;

/** The {@code --take-over} option of the commands that use gateway IDs, as a picocli mixin. */
final class TakeOverOption {
  @Option(
      names = "--take-over",
      description = "Fence running processes that use the same gateway IDs.")
  private boolean takeOver;

  boolean isSet() {
    return takeOver;
  }

  static CommandException explainRefusal(SessionRefusedException refusal) {
    String advice =
        switch (refusal.getKind()) {
          case GATEWAY_IN_USE -> "Use other gateway IDs, or pass --take-over to fence that process";
          case CONFIGURATION_MISMATCH -> "Copy cluster.toml from a server; nothing was sent";
          case KEY_REVOKED -> "Nothing was sent";
          case NOT_A_TEST_CLUSTER ->
              "Generated load would change its balances, so nothing was sent";
        };
    return CommandException.forBadInput(refusal.getMessage() + ". " + advice + ".");
  }
}

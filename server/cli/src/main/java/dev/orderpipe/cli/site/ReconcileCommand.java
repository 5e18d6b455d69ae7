package dev.orderpipe.cli.site;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code reconcile} command. */
@Command(
    name = "reconcile",
    description =
        "Lift the block on withdrawals after 'restore', and on orders too after 'promote'.")
public final class ReconcileCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SiteOptions primary;

  @Option(
      names = "--operators-only",
      description =
          "Lift it only for 'submit' and 'replay --as-operator', to enter lost requests again"
              + " before any client can.")
  private boolean admitsOnlyOperators;

  @Override
  public Integer call() throws IOException {
    primary.openSite().reconcile(admitsOnlyOperators);
    spec.commandLine()
        .getOut()
        .println(
            admitsOnlyOperators
                ? "The orders and withdrawals of operators are decided."
                : "New orders and withdrawals are decided.");
    return 0;
  }
}

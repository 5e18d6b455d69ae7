package dev.orderpipe.cli.control;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.ClientRegistry;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code throttle} command. */
@Command(
    name = "throttle",
    description = "Limit a FIX or HTTP client's orders per second to each partition.")
public final class ThrottleCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @Option(
      names = "--client",
      paramLabel = "NAME",
      required = true,
      description = "The name is case-sensitive.")
  private String client;

  @Option(
      names = "--orders-per-second",
      paramLabel = "N",
      required = true,
      description = "Through all gateways. 0 removes the throttle.")
  private int ordersPerSecond;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkRange("--orders-per-second", ordersPerSecond, 0, Integer.MAX_VALUE);
    options.sendCommand(
        (operator, cause) -> new Request().setThrottle(client, ordersPerSecond, operator, cause),
        /* namesAccount= */ false);
    spec.commandLine()
        .getOut()
        .printf(
            "The throttle of client %s is %s.%n", client, ordersPerSecond == 0 ? "removed" : "set");
    if (ordersPerSecond > 0
        && new ClientRegistry(options.getDirectory().path()).lacksClient(client)) {
      spec.commandLine()
          .getErr()
          .printf(
              "--client '%s' has no file in this machine's clients/. Check the spelling.%n",
              client);
    }
    return 0;
  }
}

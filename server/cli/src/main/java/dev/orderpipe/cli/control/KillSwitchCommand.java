package dev.orderpipe.cli.control;

import dev.orderpipe.cli.support.AccountConverter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code kill-switch} command. */
@Command(
    name = "kill-switch",
    description =
        "Reject, or allow again, the new orders of an account, client, gateway or the firm.")
public final class KillSwitchCommand implements Callable<Integer> {
  private enum Action {
    ENGAGE,
    RELEASE
  }

  static final class Scope {
    @Option(
        names = "--account",
        paramLabel = "ACCOUNT",
        converter = AccountConverter.class,
        description = "One account's orders.")
    @Nullable Long account;

    @Option(names = "--gateway", paramLabel = "ID", description = "One gateway's orders.")
    @Nullable Long gateway;

    @Option(
        names = "--client",
        paramLabel = "NAME",
        description =
            "One FIX or HTTP client's orders, on every gateway. The name is case-sensitive.")
    @Nullable String client;

    @Option(names = "--firm", description = "All orders.")
    boolean firm;
  }

  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @Parameters(index = "1", paramLabel = "ACTION", description = "engage or release.")
  private Action action;

  @ArgGroup(multiplicity = "1")
  private Scope scope;

  @Option(
      names = "--unlisted",
      description = "Confirms the spelling of a --client that has no file in DIR/clients.")
  private boolean unlisted;

  @Option(
      names = "--cancel-orders",
      description = "Also cancel the open orders of the account, client or firm.")
  private boolean cancelsOrders;

  @Override
  public Integer call() throws IOException {
    if (cancelsOrders && (action == Action.RELEASE || scope.gateway != null)) {
      throw CommandException.forBadInput(
          "--cancel-orders needs engage, and --account, --client or --firm");
    }
    ClusterConfig config = options.readConfig();
    if (scope.account != null) {
      options.checkAccount(scope.account);
      setSwitch(KillScope.ACCOUNT, scope.account, "account " + AccountIds.format(scope.account));
    } else if (scope.gateway != null) {
      OptionRanges.checkRange("--gateway", scope.gateway, 1, config.gatewayCount());
      setSwitch(KillScope.GATEWAY, scope.gateway, "gateway " + scope.gateway);
    } else if (scope.client != null) {
      setClientSwitch(scope.client);
    } else {
      setSwitch(KillScope.FIRM, 0, "the firm");
    }
    return 0;
  }

  private void setSwitch(KillScope killScope, long target, String description) throws IOException {
    boolean engaged = action == Action.ENGAGE;
    options.sendCommand(
        (operator, cause) ->
            new Request().setKillSwitch(killScope, target, engaged, cancelsOrders, operator, cause),
        killScope == KillScope.ACCOUNT);
    printResult(description);
  }

  private void setClientSwitch(String client) throws IOException {
    options.sendCommand(
        (operator, cause) ->
            new Request()
                .setClientKillSwitch(
                    client, action == Action.ENGAGE, cancelsOrders, operator, cause),
        /* namesAccount= */ false);
    printResult("client " + client);
    // The switch is engaged first, because this machine's client files may be outdated.
    if (action == Action.ENGAGE
        && !unlisted
        && new ClientRegistry(options.getDirectory().path()).lacksClient(client)) {
      throw CommandException.forFailure(
          "--client '"
              + client
              + "' has no file in this machine's clients/, so the switch may stop no orders."
              + " Check the spelling. If it is right, repeat the command with --unlisted");
    }
  }

  private void printResult(String description) {
    spec.commandLine()
        .getOut()
        .printf(
            "The kill switch of %s is %s.%n",
            description, action == Action.ENGAGE ? "engaged" : "released");
  }
}

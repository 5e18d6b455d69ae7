package dev.orderpipe.cli.control;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that change a risk control share, as a picocli mixin. */
final class ControlOptions {
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--cause",
      paramLabel = "TEXT",
      required = true,
      description = "Why; recorded in the log.")
  private String cause;

  @Option(
      names = "--operator",
      paramLabel = "NAME",
      defaultValue = "${sys:user.name}",
      description =
          "Who; recorded in the log. Selects keys/operator-NAME.key if that exists. Default:"
              + " ${DEFAULT-VALUE}.")
  private String operator;

  ClusterDirectory getDirectory() {
    return directory.getDirectory();
  }

  ClusterConfig readConfig() throws IOException {
    return directory.getDirectory().readConfig();
  }

  /** Checks an --account of the command line. The cluster checks a named one. */
  void checkAccount(long account) throws IOException {
    if (!AccountIds.isNamed(account)) {
      OptionRanges.checkRange("--account", account, 1, readConfig().accountCount());
    }
  }

  /** {@code commandFactory} takes the operator and the cause. */
  Request createCommand(BiFunction<String, String, Request> commandFactory) {
    try {
      return commandFactory.apply(operator, cause);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  GatewayClient connectOperator() throws IOException {
    ClusterAccess access = ClusterAccess.readOperator(directory.getDirectory().path(), operator);
    return GatewayClient.connect(access, GatewaySettings.DEFAULT);
  }

  /** Returns once the command has taken effect in every partition that it concerns. */
  void sendCommand(BiFunction<String, String, Request> commandFactory, boolean namesAccount)
      throws IOException {
    Request command = createCommand(commandFactory);
    try (GatewayClient client = connectOperator()) {
      List<Result> results;
      do {
        results =
            namesAccount
                ? List.of(client.submit(command).join())
                : client.submitToAllPartitions(command).join();
        checkResults(results);
      } while (results.stream().anyMatch(result -> result.getReason() == Reason.PENDING));
    }
  }

  static void checkResults(List<Result> results) {
    List<Result> failures =
        results.stream().filter(result -> result.getOutcome() != Outcome.ACCEPTED).toList();
    if (failures.stream().anyMatch(result -> result.getReason() == Reason.UNKNOWN_ACCOUNT)) {
      throw CommandException.forFailure(
          "--account does not exist (unknown_account). A named account must be opened first");
    }
    if (!failures.isEmpty()) {
      throw CommandException.forFailure(
          "%d of %d partitions did not confirm the command, which is safe to repeat: %s"
              .formatted(failures.size(), results.size(), failures));
    }
  }
}

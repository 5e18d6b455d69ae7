package dev.orderpipe.cli.keys;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.node.keys.KeyConnection;
import dev.orderpipe.node.keys.KeyHolders.LoggedChange;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands about keys share, as a picocli mixin. */
final class KeyCommands {
  interface Procedure {
    void runProcedure(KeyConnection connection) throws IOException;
  }

  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--operator",
      paramLabel = "NAME",
      defaultValue = "${sys:user.name}",
      description =
          "Who runs the command. Selects keys/operator-NAME.key if that exists. Default:"
              + " ${DEFAULT-VALUE}.")
  private String operator;

  ClusterDirectory getDirectory() {
    return directory.getDirectory();
  }

  void runProcedure(@Nullable Keyring nodeKeys, String cause, Procedure procedure)
      throws IOException {
    try {
      var _ =
          new Request()
              .setKeyChange(KeyChange.forGeneration(KeyChange.Action.ACTIVATE, 0), operator, cause);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
    ClusterAccess access = ClusterAccess.readOperator(getDirectory().path(), operator);
    try (SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE);
        KeyConnection connection =
            new KeyConnection(
                environment,
                access,
                nodeKeys,
                new KeyConnection.Origin(operator, cause),
                (agent, condition) -> {
                  while (!condition.getAsBoolean()) {
                    environment.runCycle(agent);
                  }
                })) {
      procedure.runProcedure(connection);
    }
  }

  static void printChange(LoggedChange logged, PrintWriter output) {
    for (Result result : logged.results()) {
      output.printf(
          "Partition %d, sequence number %d: %s.%n",
          result.getPartition(), result.getSequence(), logged.change().describeChange());
    }
  }
}

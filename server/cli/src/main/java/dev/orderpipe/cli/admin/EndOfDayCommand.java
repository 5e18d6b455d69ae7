package dev.orderpipe.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.supervisor.operator.ExpiryProcedure;
import dev.orderpipe.supervisor.operator.ExpiryProcedure.Action;
import dev.orderpipe.supervisor.operator.OperatorException;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code end-of-day} command. */
@Command(name = "end-of-day", description = "Expire the open day and ioc orders. No date changes.")
public final class EndOfDayCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--force",
      description = "Expire them even if orders have expired within the last 12 hours.")
  private boolean force;

  @Option(
      names = "--cause",
      paramLabel = "TEXT",
      defaultValue = "end of day",
      description = "Recorded in the log, with the user's name.")
  private String cause;

  @Override
  public Integer call() throws IOException {
    ClusterAccess access = ClusterAccess.readOperator(directory.getDirectory().path());
    try (GatewayClient client = GatewayClient.connect(access, GatewaySettings.DEFAULT)) {
      printActions(
          new ExpiryProcedure(client).expireOrders(force, System.getProperty("user.name"), cause));
      return 0;
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    } catch (OperatorException e) {
      throw CommandException.forFailure(requireNonNull(e.getMessage()));
    }
  }

  private void printActions(List<Action> actions) {
    PrintWriter output = spec.commandLine().getOut();
    if (Set.copyOf(actions).size() == 1) {
      output.println(describeAction(actions.getFirst()));
      return;
    }
    for (int partition = 0; partition < actions.size(); partition++) {
      output.printf("Partition %d: %s%n", partition, describeAction(actions.get(partition)));
    }
  }

  private static String describeAction(Action action) {
    return action == Action.EXPIRE
        ? "The open orders have expired, except gtc orders. With venue confirmation, each stays"
            + " reserved until the venue cancels it."
        : "Orders expired within the last hour, so newer ones stay open; --force expires them.";
  }
}

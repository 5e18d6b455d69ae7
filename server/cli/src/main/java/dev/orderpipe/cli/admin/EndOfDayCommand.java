package dev.orderpipe.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.supervisor.operator.DayClosePlan;
import dev.orderpipe.supervisor.operator.DayCloser;
import dev.orderpipe.supervisor.operator.OperatorException;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code end-of-day} command. */
@Command(name = "end-of-day", description = "Close the trading day, which expires all open orders.")
public final class EndOfDayCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--trading-day",
      paramLabel = "N",
      description = "The day to close. Default: day 1, or a day that has been open for 12 hours.")
  private @Nullable Integer tradingDay;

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
      printPlans(
          new DayCloser(client).closeDay(tradingDay, System.getProperty("user.name"), cause));
      return 0;
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    } catch (OperatorException e) {
      throw CommandException.forFailure(requireNonNull(e.getMessage()));
    }
  }

  private void printPlans(List<DayClosePlan> plans) {
    PrintWriter output = spec.commandLine().getOut();
    if (Set.copyOf(plans).size() == 1) {
      output.println(describePlan(plans.getFirst()));
      return;
    }
    for (int partition = 0; partition < plans.size(); partition++) {
      output.printf("Partition %d: %s%n", partition, describePlan(plans.get(partition)));
    }
  }

  private String describePlan(DayClosePlan plan) {
    String text = "Trading day " + plan.day() + " is closed.";
    if (plan.action() == DayClosePlan.Action.CLOSE || tradingDay != null) {
      return text;
    }
    return "%s It closed within the last hour, so day %d stays open; --trading-day %<d closes it."
        .formatted(text, plan.day() + 1);
  }
}

package dev.orderpipe.cli.admin;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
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
      description =
          "The day to close; by default the current one. With it, repeating the command is safe.")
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
      int currentDay = findOldestOpenDay(client);
      int day = tradingDay == null ? currentDay : tradingDay;
      OptionRanges.checkRange("--trading-day", day, 1, currentDay);
      List<Result> failures =
          client.submitToAllPartitions(createRequest(day)).join().stream()
              .filter(result -> !isClosed(result.getReason()))
              .toList();
      if (!failures.isEmpty()) {
        throw CommandException.forFailure(
            "closing trading day %d failed: %s. Retry with --trading-day %d"
                .formatted(day, failures, day));
      }
      spec.commandLine().getOut().println("Trading day " + day + " is closed.");
      return 0;
    }
  }

  private Request createRequest(int day) {
    try {
      return new Request().setEndOfDay(System.getProperty("user.name"), cause).setTradingDay(day);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  /** Partitions differ after a partial failure; closing the oldest day aligns them again. */
  private static int findOldestOpenDay(GatewayClient client) {
    if (!client.isAvailable()) {
      throw CommandException.forFailure(
          "not every partition accepts requests; nothing was changed");
    }
    return IntStream.range(0, client.getPartitionCount())
        .map(client::getTradingDay)
        .min()
        .orElseThrow();
  }

  private static boolean isClosed(Reason reason) {
    return reason == Reason.OK || reason == Reason.DAY_CLOSED;
  }
}

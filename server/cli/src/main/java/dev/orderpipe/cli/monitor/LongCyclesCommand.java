package dev.orderpipe.cli.monitor;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.monitor.LongCycleReport;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code long-cycles} command. */
@Command(
    name = "long-cycles",
    description = "List the nodes' recent delays of 1 ms or more, with their causes.",
    showDefaultValues = true)
public final class LongCyclesCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      defaultValue = "60",
      description = "How far to look back.")
  private int seconds;

  @Override
  public Integer call() throws IOException {
    OptionRanges.checkPositive("--seconds", seconds);
    LongCycleReport.queryNodes(
            Cluster.open(directory.getDirectory()).withCurrentSplits(), Duration.ofSeconds(seconds))
        .printText(spec.commandLine().getOut());
    return 0;
  }
}

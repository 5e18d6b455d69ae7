package dev.orderpipe.cli.traffic;

import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.latency.LatencyReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench-merge} command. */
@Command(
    name = "bench-merge",
    description = {
      "Merge the histograms of a 'bench' run from several machines.",
      "It fails unless every share is present and has passed its check."
    })
public final class BenchMergeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SeriesOption series;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The files of 'bench --report'.")
  private List<Path> files;

  @Override
  public Integer call() throws IOException {
    List<ShareReport> reports = new ArrayList<>();
    for (Path file : files) {
      reports.add(ShareReport.readFrom(file));
    }
    try {
      printRun(new MergedReport(reports), spec.commandLine().getOut());
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
    return 0;
  }

  private void printRun(MergedReport run, PrintWriter output) throws IOException {
    List<LatencyReport> phases = run.mergeEachPhase();
    for (int index = 0; phases.size() > 1 && index < phases.size(); index++) {
      output.println("phase=" + (index + 1) + " " + phases.get(index).formatKeyValues());
    }
    LatencyReport latency = run.mergeAllSeconds();
    output.println(latency.formatText());
    output.printf(
        "system=orderpipe shares=%s %s checked=%s unchecked=%s verdict=pass%n",
        run.reports().size(),
        latency.formatKeyValues(),
        run.sumValues(ShareReport::checkedCount),
        run.sumValues(ShareReport::uncheckedCount));
    series.writeIfRequested(latency);
  }
}

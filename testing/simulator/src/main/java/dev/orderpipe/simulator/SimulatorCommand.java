package dev.orderpipe.simulator;

import dev.orderpipe.simulator.trading.DifferentialRun;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of the simulator. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    description =
        "Simulates a whole cluster under faults, once per seed. Exits with 1 if a seed fails.")
public final class SimulatorCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "SEED", description = "The first seed.")
  private long firstSeed;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "COUNT",
      description = "The number of consecutive seeds. Without it, SEED runs with a trace.")
  private long seedCount;

  @Option(
      names = "--threads",
      description = "The number of seeds that run in parallel (default: all cores).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--counts",
      description = "Print each counter's total, and how many seeds reached it.")
  private boolean printsCounts;

  @Option(
      names = "--fleet",
      paramLabel = "PARTITIONS",
      description = "Run only the fleet scenario, at this size. Use one thread for 25 partitions.")
  private int fleetPartitionCount;

  @Option(
      names = "--small-machines",
      description = "Run only the scenario of one-core machines with 100 or 200 gateways.")
  private boolean runsSmallMachines;

  @Option(
      names = "--stages",
      description = "Compare only the state machines with the model of the trading rules.")
  private boolean runsStagesOnly;

  @Option(names = "--scenario", description = "Run only this scenario: ${COMPLETION-CANDIDATES}.")
  private @Nullable NamedScenario scenario;

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new SimulatorCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(args));
  }

  @Override
  public Integer call() throws IOException {
    SeedReport report = new SeedReport(System.out);
    if (seedCount == 0) {
      SeedRun run = new SeedRun(firstSeed);
      TraceAppender.startTrace(run.getSimulation());
      report.addSuccess(executeRun(run));
    } else {
      try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
        LongStream.range(firstSeed, firstSeed + seedCount)
            .forEach(seed -> executor.execute(() -> runSeed(seed, report)));
      }
    }
    if (printsCounts) {
      report.printCounts();
    }
    report.printSummary();
    return report.hasFailures() ? 1 : 0;
  }

  private Map<String, Long> executeRun(SeedRun run) throws IOException {
    if (runsStagesOnly) {
      return new DifferentialRun(run.getSimulation(), run.getSeed()).execute();
    }
    if (scenario != null) {
      return run.execute(scenario.createScenario(run.getSimulation().createRandom()));
    }
    if (runsSmallMachines) {
      return run.execute(new SmallMachineScenario());
    }
    return fleetPartitionCount == 0
        ? run.execute()
        : run.execute(new FleetScenario(fleetPartitionCount));
  }

  private void runSeed(long seed, SeedReport report) {
    try {
      report.addSuccess(executeRun(new SeedRun(seed)));
    } catch (IOException | RuntimeException | Error failure) {
      report.addFailure(seed, failure);
    }
  }
}

package dev.orderpipe.cli.chaos;

import dev.orderpipe.chaos.ChaosScenario;
import dev.orderpipe.chaos.ChaosSettings;
import dev.orderpipe.chaos.ScenarioResult;
import dev.orderpipe.chaos.ScenarioRunner;
import dev.orderpipe.chaos.Scenarios;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.supervisor.process.TemporaryCluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code chaos} command. */
@Command(
    name = "chaos",
    description = {
      "Inject faults into a temporary local cluster under load, and check every answer.",
      "The exit code is 0 if every promise was kept, otherwise 1."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class ChaosCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "PREFIX",
      description =
          "Run the scenarios whose names start with PREFIX. By default all, in random order.")
  private @Nullable List<String> prefixes;

  @Option(names = "--list", description = "List the scenarios, and run none.")
  private boolean listOnly;

  @Option(
      names = "--seed",
      paramLabel = "N",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Selects the order, the nodes and the requests. Random by default.")
  private long seed = new SecureRandom().nextLong(Long.MAX_VALUE);

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "20000",
      description = "Requests per second.")
  private int rate;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      defaultValue = "1",
      description = "Seconds of load before each fault.")
  private int warmUpSeconds;

  @Option(
      names = "--fault-seconds",
      paramLabel = "S",
      defaultValue = "1",
      description = "How long each fault lasts.")
  private int faultSeconds;

  @Option(
      names = "--datagram-bytes",
      paramLabel = "N",
      defaultValue = "" + Limits.MAX_DATAGRAM_BYTES,
      description = "The largest UDP payload.")
  private int datagramBytes;

  @Option(names = "--key-values", description = "Print all figures as key=value pairs.")
  private boolean keyValues;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (listOnly) {
      Scenarios.ALL.forEach(output::println);
      return 0;
    }
    RandomGenerator random = new SplittableRandom(seed);
    List<ChaosScenario> schedule = createSchedule(random);
    output.println(
        "Starting a cluster for " + schedule.size() + " scenario(s) with --seed " + seed);
    try (ScenarioRunner runner = startRunner()) {
      if (!keyValues) {
        output.println(ScenarioResult.TEXT_HEADER);
      }
      List<String> violations = new ArrayList<>();
      for (ChaosScenario scenario : schedule) {
        ScenarioResult result = runner.runScenario(scenario, random.nextLong(Long.MAX_VALUE));
        output.println(keyValues ? result.formatKeyValues() : result.formatText());
        result.timeViolations().forEach(violation -> violations.add(scenario + ": " + violation));
      }
      if (!violations.isEmpty()) {
        throw CommandException.forFailure(
            "every answer matches the model, but time bounds were broken, perhaps because --rate"
                + " exceeds this machine's capacity (%s). The logs and disks are in %s"
                    .formatted(String.join("; ", violations), runner.getDirectory()));
      }
    }
    output.println("PASS: every answer matches the model, and all replicas agree.");
    return 0;
  }

  private ScenarioRunner startRunner() throws IOException {
    try {
      return new ScenarioRunner(
          TemporaryCluster.createConfig(1).withDatagramBytes(datagramBytes),
          new ChaosSettings(rate, warmUpSeconds, Duration.ofSeconds(faultSeconds)));
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }

  private List<ChaosScenario> createSchedule(RandomGenerator random) {
    if (prefixes != null) {
      return prefixes.stream().flatMap(prefix -> findScenarios(prefix).stream()).toList();
    }
    List<ChaosScenario> schedule = new ArrayList<>(Scenarios.ALL);
    Collections.shuffle(schedule, random);
    return schedule;
  }

  private static List<ChaosScenario> findScenarios(String prefix) {
    List<ChaosScenario> matches =
        Scenarios.ALL.stream().filter(scenario -> scenario.getName().startsWith(prefix)).toList();
    if (matches.isEmpty()) {
      throw CommandException.forBadInput(
          "no scenario starts with \"" + prefix + "\"; see 'orderpipe chaos --list'");
    }
    return matches;
  }
}

package dev.orderpipe.cli.control;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.replay.InstrumentFile;
import dev.orderpipe.workload.replay.InstrumentFile.Instrument;
import dev.orderpipe.workload.replay.MalformedFileException;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code instruments} command. */
@Command(
    name = "instruments",
    description = {
      "Add or update the instruments of a CSV file. Orders of unlisted symbols are then rejected.",
      "Its columns are symbol and reference_price, and optionally status (active, restricted or"
          + " halted), multiplier and shortable. An empty price, or a missing column, leaves"
          + " that value as it is."
    })
public final class InstrumentsCommand implements Callable<Integer> {
  /** Leaves most of each batch to the gateways. */
  private static final int MAX_PENDING_COUNT = 1024;

  @Spec private CommandSpec spec;
  @Mixin private ControlOptions options;

  @Parameters(index = "1", paramLabel = "FILE", description = "The instrument file.")
  private Path file;

  @Option(
      names = "--ignore-columns",
      paramLabel = "NAME",
      split = ",",
      description = "Additional columns, such as a company's name.")
  private List<String> ignoredColumns = List.of();

  @Override
  public Integer call() throws IOException {
    List<Instrument> instruments = readInstruments();
    Request request = new Request();
    ArrayDeque<CompletableFuture<List<Result>>> pending = new ArrayDeque<>();
    try (GatewayClient client = options.connectOperator()) {
      for (Instrument row : instruments) {
        if (pending.size() == MAX_PENDING_COUNT) {
          ControlOptions.checkResults(pending.removeFirst().join());
        }
        Request command =
            options.createCommand(
                (operator, cause) ->
                    request.setInstrument(
                        row.symbol(),
                        row.status(),
                        row.multiplier(),
                        row.isShortable(),
                        row.referencePrice(),
                        operator,
                        cause));
        pending.addLast(client.submitToAllPartitions(command));
      }
      pending.forEach(results -> ControlOptions.checkResults(results.join()));
    }
    spec.commandLine()
        .getOut()
        .printf(Locale.ROOT, "Instruments loaded: %,d%n", instruments.size());
    return 0;
  }

  private List<Instrument> readInstruments() throws IOException {
    try (InputStream input = new FileInputStream(file.toFile())) {
      return InstrumentFile.read(input, ignoredColumns);
    } catch (MalformedFileException e) {
      throw CommandException.forBadInput(file + ", " + e.getMessage() + ". Nothing was sent.");
    } catch (FileNotFoundException e) {
      throw CommandException.forBadInput("cannot open " + e.getMessage());
    }
  }
}

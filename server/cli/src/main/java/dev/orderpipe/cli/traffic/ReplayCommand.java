package dev.orderpipe.cli.traffic;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.SessionRefusedException;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.workload.history.AnswerCounts;
import dev.orderpipe.workload.replay.MalformedFileException;
import dev.orderpipe.workload.replay.Replay;
import dev.orderpipe.workload.replay.ReplaySettings;
import dev.orderpipe.workload.replay.RequestFile;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code replay} command. */
@Command(
    name = "replay",
    description = "Send the rows of a CSV file, each at its time, and write one result per row.",
    footer = {
      "%nColumns: time_us,gateway,type,account,id,symbol,side,quantity,price,amount,",
      "  order_id and, optionally, trading_day and order_day.",
      "Exit code: 0 if every row was decided, 1 if any was refused or unknown,",
      "  2 for bad input or a gateway ID in use, in which case nothing is sent,",
      "  3 if another process took over a gateway ID, or the cluster lost decisions."
    })
public final class ReplayCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;
  @Mixin private TimeoutOption timeoutOption;
  @Mixin private TakeOverOption takeOver;

  @Parameters(index = "1", paramLabel = "FILE", description = "The request file.")
  private Path requestFile;

  @Option(
      names = "--output",
      paramLabel = "RESULTS",
      required = true,
      description = "The result file.")
  private Path resultFile;

  @Option(
      names = "--refuse-overload",
      description =
          "Refuse rows beyond the cluster's capacity, as a gateway does by default, instead of"
              + " queueing them.")
  private boolean refuseOverload;

  @Option(
      names = "--ignore-columns",
      paramLabel = "NAME",
      split = ",",
      description = "Additional columns whose values do not change the meaning of a request.")
  private List<String> ignoredColumns = List.of();

  @Option(
      names = "--exact-ids",
      description = "Accept IDs that look like reformatted numbers, such as 1234.0 or 1.23E+11.")
  private boolean hasExactIds;

  @Option(
      names = "--as-operator",
      description = "Send all rows in one operator session, which fences no gateway.")
  private boolean asOperator;

  @Override
  public Integer call() throws IOException {
    ReplaySettings settings =
        new ReplaySettings(
            timeoutOption.getTimeout(), refuseOverload, takeOver.isSet(), asOperator);
    ReplayProgress progress = new ReplayProgress(spec.commandLine().getErr());
    try (RequestFile requests = readRequests(progress);
        OutputFile results = new OutputFile(resultFile);
        Replay replay = warmUpAndConnect(requests, settings, progress)) {
      AnswerCounts counts = replay.execute(results.startWriting());
      printSummary(counts);
      checkSessions(replay, counts.getDecidedCount() == requests.getRowCount());
      return counts.getDecidedCount() == requests.getRowCount() ? 0 : CommandException.FAILURE;
    } catch (MalformedFileException e) {
      throw CommandException.forBadInput(
          requestFile + ", " + e.getMessage() + ". Nothing was sent.");
    } catch (SessionRefusedException e) {
      throw TakeOverOption.explainRefusal(e);
    } catch (FileNotFoundException e) {
      throw CommandException.forBadInput("cannot open " + e.getMessage());
    }
  }

  private static void checkSessions(Replay replay, boolean isEveryRowDecided) {
    if (replay.hasLostDecisions()) {
      throw CommandException.forFencedNode(
          "the cluster lacks decisions that this replay has received. Reconcile before retrying");
    }
    if (replay.isKeyRevoked() && !isEveryRowDecided) {
      throw CommandException.forFailure("the key of one of the file's gateways is revoked");
    }
    if (replay.isFenced() && !isEveryRowDecided) {
      throw CommandException.forFencedNode("another process holds one of the file's gateway IDs");
    }
  }

  private Replay warmUpAndConnect(
      RequestFile requests, ReplaySettings settings, ReplayProgress progress) throws IOException {
    if (requests.getRowCount() >= Replay.MIN_WARM_UP_ROWS) {
      SenderWarmUp.warmUpProcess(directory.getDirectory().readConfig());
    }
    return Replay.connect(directory.getDirectory(), requests, settings, progress);
  }

  private RequestFile readRequests(ReplayProgress progress) throws IOException {
    int gatewayCount = directory.getDirectory().readConfig().gatewayCount();
    try (InputStream input = new FileInputStream(requestFile.toFile())) {
      if (Files.isRegularFile(resultFile) && Files.isSameFile(requestFile, resultFile)) {
        throw CommandException.forBadInput(
            "--output " + resultFile + " would overwrite the request file");
      }
      return RequestFile.read(
          input, gatewayCount, ignoredColumns, hasExactIds, progress::onRowValidated);
    }
  }

  private void printSummary(AnswerCounts counts) {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "Rows: %,d accepted, %,d rejected, %,d refused, %,d unknown%n",
        counts.getCount(Outcome.ACCEPTED),
        counts.getCount(Outcome.REJECTED),
        counts.getCount(Outcome.REFUSED),
        counts.getCount(Outcome.UNKNOWN));
    if (counts.getCount(Outcome.ACCEPTED) < counts.getTotalCount()) {
      output.println("Reasons: " + counts.formatReasons());
    }
    for (Reason reason : Reason.values()) {
      String advice = ReasonAdvice.findAdvice(reason);
      if (advice != null && counts.getCount(reason) > 0) {
        output.println(reason + ": " + advice);
      }
    }
  }
}

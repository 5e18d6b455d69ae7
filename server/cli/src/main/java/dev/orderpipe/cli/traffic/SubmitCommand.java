package dev.orderpipe.cli.traffic;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code submit} command. */
@Command(
    name = "submit",
    description = "Send one request, and print its decision.",
    sortOptions = false,
    footer = {
      "%nExamples:",
      "  submit DIR deposit --account 17 --amount 5000",
      "  submit DIR order --account 17 --id A-1 --symbol BRK.B --side buy \\",
      "      --quantity 10 --price 412.5",
      "  submit DIR fill --account 17 --order-id A-1 --quantity 4 --price 412",
      "  submit DIR cancel --account 17 --order-id A-1",
      "  submit DIR open-account --account ACME:1 --account-type cash",
      "%nExit code: 0 if accepted or rejected, 1 if refused or unknown, 2 for bad input."
    })
public final class SubmitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      index = "1",
      paramLabel = "TYPE",
      description = {
        "order, cancel, replace or mass-cancel;",
        "fill, bust, venue-cancel, venue-replace or venue-reject;",
        "deposit, withdrawal or settlement;",
        "open-account, set-account-status, set-balance or set-position."
      })
  private String type;

  @Mixin private RequestOptions request;
  @Mixin private SingleRequestOptions options;

  @Override
  public Integer call() throws IOException {
    Result result = options.sendRequest(request.createRequest(type));
    spec.commandLine().getOut().println(options.formatFields(describeResult(result)));
    printAdvice(result, spec.commandLine().getErr());
    return result.getOutcome().isDecision() ? 0 : CommandException.FAILURE;
  }

  private void printAdvice(Result result, PrintWriter output) {
    String advice = ReasonAdvice.findAdvice(result.getReason());
    if (advice != null) {
      output.println(advice);
    }
    if (result.getOutcome() == Outcome.UNKNOWN
        && !spec.commandLine().getParseResult().hasMatchedOption("--id")) {
      output.println("A retry needs --id " + request.getId() + ".");
    }
  }

  private ObjectNode describeResult(Result result) {
    ObjectNode fields =
        JsonNodeFactory.instance
            .objectNode()
            .put("outcome", result.getOutcome().toString())
            .put("reason", result.getReason().toString())
            .put("partition", result.getPartition());
    if (result.getOutcome().isDecision()) {
      fields.put("sequence", result.getSequence()).put("duplicate", result.isDuplicate());
    }
    return fields.put("trading_day", result.getTradingDay()).put("id", request.getId());
  }
}

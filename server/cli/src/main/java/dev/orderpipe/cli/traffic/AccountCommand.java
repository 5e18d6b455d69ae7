package dev.orderpipe.cli.traffic;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.orderpipe.cli.support.AccountConverter;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code account} command. */
@Command(
    name = "account",
    description = "Print an account's balance, exposure and open order count.")
public final class AccountCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SingleRequestOptions options;

  @Parameters(
      index = "1",
      paramLabel = "ACCOUNT",
      converter = AccountConverter.class,
      description = "The account's number or name.")
  private long account;

  @Override
  public Integer call() throws IOException {
    Result result = options.sendRequest(new Request().setAccountQuery(account));
    if (result.getReason() == Reason.UNKNOWN_ACCOUNT) {
      throw CommandException.forFailure(
          "account " + AccountIds.format(account) + " does not exist");
    }
    if (result.getReason() != Reason.OK) {
      throw CommandException.forFailure(
          "the cluster did not answer the query: " + result.getReason());
    }
    ObjectNode fields =
        JsonNodeFactory.instance
            .objectNode()
            .<ObjectNode>set(
                "account",
                AccountIds.isNamed(account)
                    ? TextNode.valueOf(AccountIds.format(account))
                    : LongNode.valueOf(account))
            .put("balance", Money.format(result.getBalance()))
            .put("exposure", Money.format(result.getExposure()))
            .put("filled_exposure", Money.format(result.getFilledExposure()))
            .put("open_orders", result.getOpenOrderCount())
            .put("partition", result.getPartition())
            .put("sequence", result.getSequence());
    spec.commandLine().getOut().println(options.formatFields(fields));
    return 0;
  }
}

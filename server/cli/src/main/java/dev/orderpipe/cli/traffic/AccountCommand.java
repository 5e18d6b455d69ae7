package dev.orderpipe.cli.traffic;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.orderpipe.cli.support.AccountConverter;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Position;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Money;
import dev.orderpipe.protocol.record.AccountType;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code account} command. */
@Command(
    name = "account",
    description = "Print an account's balance, exposure, open order count and positions.")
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
    try (GatewayClient client = options.connectOperator()) {
      Result result = client.submit(new Request().setAccountQuery(account)).join();
      SingleRequestOptions.checkQuery(account, result.getReason());
      ObjectNode fields = describeAccount(result);
      List<Position> positions =
          result.getAccountType() == AccountType.CASH
              ? SingleRequestOptions.awaitList(account, client.listPositions(account))
              : null;
      printAccount(fields, positions);
    }
    return 0;
  }

  private void printAccount(ObjectNode fields, @Nullable List<Position> positions) {
    PrintWriter output = spec.commandLine().getOut();
    if (positions != null && options.printsJson()) {
      ObjectNode longPositions = fields.putObject("positions");
      ObjectNode shortPositions = fields.putObject("short_positions");
      for (Position position : positions) {
        (position.isShort() ? shortPositions : longPositions)
            .put(position.symbol(), position.quantity().toPlainString());
      }
    }
    output.println(options.formatFields(fields));
    if (positions != null && !options.printsJson()) {
      for (Position position : positions) {
        output.printf(
            "position=%s quantity=%s claimed=%s collateral=%s symbol=%s%n",
            position.isShort() ? "short" : "long",
            position.quantity().toPlainString(),
            position.claimedQuantity().toPlainString(),
            Money.format(position.collateral()),
            position.symbol());
      }
    }
  }

  private ObjectNode describeAccount(Result result) {
    return JsonNodeFactory.instance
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
        .put("sequence", result.getSequence())
        .put(
            "account_type", requireNonNull(result.getAccountType()).name().toLowerCase(Locale.ROOT))
        .put(
            "account_status",
            requireNonNull(result.getAccountStatus()).name().toLowerCase(Locale.ROOT));
  }
}

package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.AccountStateDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.PageEntries;
import dev.orderpipe.protocol.record.PositionStateDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs lines of the form {@code record | expected answer} through the three stages, and checks the
 * risk stage's invariants after each. See {@link ScriptRecords} and {@link #runStep}.
 */
final class TradingScript implements AutoCloseable {
  private static final int VERSION = OrderStateDecoder.SCHEMA_VERSION;

  final StageChain chain = new StageChain(StorageSettings.createDefault(0));
  private int currentDay = 1;
  private int requestCount;

  TradingScript() throws IOException {
    chain.decideRecord(LoggedRecord.createConfigure(1));
    chain.decideRecord(LoggedRecord.createOpenOrderLimit(100_000, 0));
    chain.decideRecord(LoggedRecord.createTradingDayChanged(1, 2, 0));
  }

  /** A line without an expected answer must be accepted as {@code ok}. */
  void runLine(String line) {
    String[] sides = line.split("\\|", 2);
    String expected = sides.length == 1 ? "ok" : sides[1].strip();
    assertThat(runStep(sides[0].strip())).as(line).isEqualTo(expected);
    ((RiskStateMachine) chain.getStage(Role.RISK).getMachine()).checkInvariants();
  }

  /**
   * Returns the reason of a request, or the answer to a query. {@code time MICROS} sets the
   * batches' timestamp, and {@code day DAY} the current date.
   */
  String runStep(String text) {
    String[] words = text.split(" +", -1);
    return switch (words[0]) {
      case "time" -> {
        chain.getStage(Role.ORDER).setTimestampMicros(Long.parseLong(words[1]));
        yield "ok";
      }
      case "day" -> {
        currentDay = Integer.parseInt(words[1]);
        yield chain.decideRecord(
            LoggedRecord.createTradingDayChanged(currentDay, currentDay + 1, currentDay - 1));
      }
      case "account" -> describeAccount(words[1]);
      case "status" -> describeOrder(text.replaceFirst("status", "order_status_query"));
      case "cancel_state" -> describeCancel(text.replaceFirst("cancel_state", "cancel"));
      case "orders" -> String.join(", ", listEntries("open_orders_query " + words[1]));
      case "positions" -> String.join(", ", listEntries("positions_query " + words[1]));
      default -> chain.decideRecord(createRecord(text));
    };
  }

  /** Applies the records in batches, without checking their answers. */
  void applySteps(List<String> texts) {
    try {
      for (int start = 0; start < texts.size(); start += 200) {
        List<String> batch = texts.subList(start, Math.min(texts.size(), start + 200));
        chain.applyRecords(batch.stream().map(this::createRecord).toList());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds a page's entries to {@code entries}, and returns the next cursor. */
  long readPage(String query, long cursor, List<String> entries) {
    assertThat(runStep(query + " cursor=" + cursor)).isEqualTo("ok");
    BatchReader page = chain.getRiskOutput();
    for (Buffer entry :
        PageEntries.unpackEntries(page.getBuffer(), page.getBodyOffset(), page.getBodyLength())) {
      if (page.getRecordType() == RecordType.ORDER_PAGE) {
        OrderStateDecoder order = wrapOrder(entry, 0);
        entries.add(order.symbol() + " " + formatOrder(order));
      } else {
        PositionStateDecoder position =
            new PositionStateDecoder().wrap(entry, 0, PositionStateDecoder.BLOCK_LENGTH, VERSION);
        entries.add(position.symbol() + " " + formatPosition(position));
      }
    }
    return page.getBuffer().getLong(page.getBodyOffset());
  }

  List<String> listEntries(String query) {
    List<String> entries = new ArrayList<>();
    long cursor = 0;
    do {
      cursor = readPage(query, cursor, entries);
    } while (cursor != 0);
    return entries.stream().sorted().toList();
  }

  @Override
  public void close() {
    chain.close();
  }

  private LoggedRecord createRecord(String text) {
    return new ScriptRecords(text).createRecord("request-" + ++requestCount, currentDay);
  }

  /** Returns the balance, the exposure and the number of open orders. */
  private String describeAccount(String account) {
    AccountStateDecoder state = chain.queryAccountState(AccountIds.parse(account));
    return "%s %s %d"
        .formatted(
            formatMoney(state.balance()), formatMoney(state.exposure()), state.openOrderCount());
  }

  /** Cancels an order, and tells whether that was unchanged. */
  private String describeCancel(String cancel) {
    String reason = runStep(cancel);
    BatchReader output = chain.getRiskOutput();
    boolean wasUnchanged =
        output.getBodyLength() == RecordType.DECISION.getBlockLength()
            || CancelDecisions.wasUnchanged(output.getBuffer(), output.getBodyOffset());
    return reason + (wasUnchanged ? " unchanged" : " changed");
  }

  private String describeOrder(String query) {
    String reason = runStep(query);
    BatchReader output = chain.getRiskOutput();
    return reason.equals("ok")
        ? formatOrder(wrapOrder(output.getBuffer(), output.getBodyOffset()))
        : reason;
  }

  private static OrderStateDecoder wrapOrder(Buffer buffer, int offset) {
    return new OrderStateDecoder().wrap(buffer, offset, OrderStateDecoder.BLOCK_LENGTH, VERSION);
  }

  private static String formatOrder(OrderStateDecoder order) {
    return "%s open=%s filled=%s value=%s%s"
        .formatted(
            OrderStatus.fromCode(order.status()),
            Quantities.format(order.openQuantity()),
            Quantities.format(order.filledQuantity()),
            Prices.toDecimal(order.filledValue()).stripTrailingZeros().toPlainString(),
            order.isNamedByReplace() != 0 ? " by_replace" : "");
  }

  private static String formatPosition(PositionStateDecoder position) {
    return (position.isShort() != 0 ? "-" : "")
        + Quantities.format(position.quantity())
        + (position.claimedQuantity() == 0
            ? ""
            : " claimed=" + Quantities.format(position.claimedQuantity()))
        + (position.collateral() == 0 ? "" : " collateral=" + formatMoney(position.collateral()));
  }

  private static String formatMoney(long amount) {
    return BigDecimal.valueOf(amount, 4).stripTrailingZeros().toPlainString();
  }
}

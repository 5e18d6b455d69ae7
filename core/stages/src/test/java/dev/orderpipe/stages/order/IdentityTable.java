package dev.orderpipe.stages.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.DaysChangedDecoder;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.OrderQueryDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageHost;
import dev.orderpipe.stages.risk.ForwardedRequests;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * Runs a table with the columns row number, input record and expected output on the order stage.
 *
 * <p>An input is {@code calendar CURRENT_DAY LATEST_DAY RETAINED_DAY}, {@code limit MAX_IDS},
 * {@code end_of_day NUMBER}, {@code configure KEY}, or {@code TYPE EPOCH_DAY ID} with optional
 * fields. A number in an output is a row number. An output that ends with {@code *} is a prefix.
 */
final class IdentityTable {
  private static final StorageSettings SETTINGS = new StorageSettings(4, 4, Long.MAX_VALUE);

  /** Moves a table's earlier entries out of its ring, so that only a file has them. */
  private static final int FILLER_COUNT = 64;

  private record Row(String text, List<String> words, LoggedRecord input, String expected) {}

  private IdentityTable() {}

  /** Checks one batch, single records with a reload after each, and entries that are on disk. */
  static void assertOutputs(String table) throws IOException {
    List<Row> rows = table.lines().map(IdentityTable::parseRow).toList();
    try (StageHost batched = createHost();
        StageHost reloaded = createHost()) {
      BatchReader output = batched.applyRecords(rows.stream().map(Row::input).toList());
      for (Row row : rows) {
        assertOutput(row, output, sequence -> sequence - 1);
        reloaded.applyRecords(List.of(row.input()));
        reloaded.reloadFromSnapshot();
      }
      assertThat(reloaded.getStageDigest()).isEqualTo(batched.getStageDigest());
    }
    if (!table.contains("limit")) {
      assertOutputsFromDisk(rows);
    }
  }

  static StageHost createHost() throws IOException {
    StageHost host =
        new StageHost(
            (environment, store, files) ->
                OrderStateMachine.load(environment, store, SETTINGS, files));
    host.applyRecords(List.of(LoggedRecord.createConfigure(42)));
    return host;
  }

  /** Describes the record that {@code output} is on. {@code toRow} converts sequence numbers. */
  static String describeOutput(BatchReader output, LongUnaryOperator toRow) {
    Buffer buffer = output.getBuffer();
    int offset = output.getBodyOffset();
    if (ForwardedRequest.isForwarded(output.getType())) {
      return ForwardedRequests.decodeRequest(output).isPermanent() ? "new permanent" : "new";
    }
    return switch (output.getRecordType()) {
      case RETRY -> "retry " + toRow.applyAsLong(buffer.getLong(offset));
      case DECISION ->
          Reason.fromCode((byte) (buffer.getByte(offset) & StageOutputs.REASON_MASK))
              + ((buffer.getByte(offset) & StageOutputs.ORDER_FLAG) == 0 ? "" : " order");
      case DAYS_CHANGED -> {
        long first =
            new DaysChangedDecoder()
                .wrap(buffer, offset, output.getBodyLength(), 0)
                .firstKeptSequence();
        yield first == output.getSequence()
            ? "calendar"
            : "calendar keeps " + toRow.applyAsLong(first);
      }
      default ->
          output.getType() == OrderQueryDecoder.TEMPLATE_ID
              ? describeQuery(
                  new OrderQueryDecoder().wrap(buffer, offset, output.getBodyLength(), 0), toRow)
              : "copy";
    };
  }

  private static String describeQuery(OrderQueryDecoder query, LongUnaryOperator toRow) {
    return query.entrySequence() == 0
        ? "status " + Reason.fromCode(query.absentReason())
        : "status %d day %d".formatted(toRow.applyAsLong(query.entrySequence()), query.entryDay());
  }

  private static void assertOutputsFromDisk(List<Row> rows) throws IOException {
    Map<Long, Long> rowNumbers = new HashMap<>();
    try (StageHost host = createHost()) {
      for (Row row : rows) {
        BatchReader output = host.applyRecords(List.of(row.input()));
        rowNumbers.put(output.getFirstSequence(), rowNumbers.size() + 1L);
        assertOutput(row, output, sequence -> rowNumbers.getOrDefault(sequence, -1L));
        if (row.expected().matches("(new|retry).*")) {
          int day = Integer.parseInt(row.words().get(1));
          String prefix = "filler-" + rowNumbers.size() + "-";
          host.applyRecords(
              IntStream.range(0, FILLER_COUNT)
                  .mapToObj(i -> LoggedRecord.createDeposit(day, 1, prefix + i, 1))
                  .toList());
        }
      }
    }
  }

  private static void assertOutput(Row row, BatchReader output, LongUnaryOperator toRow) {
    assertThat(output.next()).isTrue();
    assertThat(describeOutput(output, toRow))
        .as(row.text())
        .matches(row.expected().replace("*", ".*"));
  }

  private static Row parseRow(String line) {
    List<String> columns = List.of(line.split("\\|"));
    List<String> words = List.of(columns.get(1).strip().split(" +"));
    Map<String, String> fields = new HashMap<>();
    for (String word : words) {
      fields.put(word.replaceFirst("=.*", ""), word.replaceFirst(".*=", ""));
    }
    int number = Integer.parseInt(words.get(1));
    LoggedRecord input =
        switch (words.getFirst()) {
          case "calendar" ->
              LoggedRecord.createTradingDayChanged(
                  number, Integer.parseInt(words.get(2)), Integer.parseInt(words.get(3)));
          case "limit" -> LoggedRecord.createUndatedIdLimit(number);
          case "end_of_day" -> LoggedRecord.createEndOfDay(number);
          case "configure" -> LoggedRecord.createConfigure(number);
          default -> LoggedRecord.createRequest(number, encodeRequest(words, fields));
        };
    if (fields.containsKey("session")) {
      input = input.withSession(Integer.parseInt(fields.get("session")));
    }
    return new Row(line, words, input, columns.get(2).strip());
  }

  private static RecordType parseType(List<String> words) {
    return RecordType.valueOf(words.getFirst().toUpperCase(Locale.ROOT));
  }

  private static RequestEncoder encodeRequest(List<String> words, Map<String, String> fields) {
    long account = Long.parseLong(fields.getOrDefault("account", "1"));
    long quantity = Long.parseLong(fields.getOrDefault("quantity", "1"));
    long price = Long.parseLong(fields.getOrDefault("price", "1"));
    TextField id = TextField.of(words.get(2));
    TextField orderId = TextField.of(fields.getOrDefault("order", ""));
    TextField symbol = TextField.of(fields.getOrDefault("symbol", "BRK.B"));
    Side side = Side.valueOf(fields.getOrDefault("side", "BUY"));
    RequestEncoder encoder = new RequestEncoder();
    switch (words.getFirst()) {
      case "order" -> encoder.encodeOrder(account, id, symbol, side, quantity, price);
      case "cancel" ->
          encoder.encodeCancel(
              account,
              id,
              orderId,
              fields.containsKey("symbol") ? symbol : null,
              fields.containsKey("side") ? side : Side.NULL_VAL);
      case "fill" -> encoder.encodeFill(account, id, orderId, quantity, price);
      case "deposit" -> encoder.encodeTransfer(RecordType.DEPOSIT, account, id, price);
      case "withdrawal" -> encoder.encodeTransfer(RecordType.WITHDRAWAL, account, id, price);
      case "query" -> encoder.encodeIdentity(RecordType.DECISION_QUERY, account, id);
      case "status" -> encoder.encodeIdentity(RecordType.ORDER_STATUS_QUERY, account, id);
      case "replace", "bust" ->
          encoder.encodeRequest(
              parseType(words), account, id, orderId, null, Side.NULL_VAL, quantity, price);
      case "venue_cancel", "venue_replace", "venue_reject" ->
          encoder.encodeRequest(parseType(words), account, id, orderId, null, Side.NULL_VAL, 0, 0);
      default -> encoder.encodeIdentity(parseType(words), account, id);
    }
    if (fields.containsKey("expired")) {
      encoder.setExpired();
    }
    return encoder
        .setOrderEpochDay(Integer.parseInt(fields.getOrDefault("order_day", "0")))
        .setVariant(Integer.parseInt(fields.getOrDefault("variant", "0")))
        .setTrader(TextField.of(fields.getOrDefault("trader", "")))
        .setPossibleResend(fields.containsKey("resend"))
        .setClient(TextField.of(fields.getOrDefault("client", "")));
  }
}

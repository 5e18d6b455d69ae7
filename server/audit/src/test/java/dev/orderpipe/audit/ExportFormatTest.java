package dev.orderpipe.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.subscriber.EventDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportFormatTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"=1+1", "+A1", "-A1", "@SUM(A1)", " =A1", "00123", "1E5", "MAR-1", "TRUE", "'a"})
  void protectsConvertibleTextInCsvOnly(String text) throws IOException {
    BatchWriter cancel = encodeCancel(text);
    BatchWriter command = encodeEndOfDay(text);

    for (String column : List.of("id", "order_id", "operator", "cause")) {
      BatchWriter batch = column.endsWith("id") ? cancel : command;
      String jsonLine = formatEvent(ExportFormat.JSONL, batch);
      assertThat(readCsvCell(batch, column)).as(column).isEqualTo("'" + text);
      assertThat(new ObjectMapper().readTree(jsonLine).get(column).asText()).isEqualTo(text);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"A-1", "a,\"b\""})
  void keepsOtherIds(String id) throws IOException {
    assertThat(readCsvCell(encodeCancel(id), "id")).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"A-1", "a,\"b\"", "line\nbreak"})
  void keepsOtherText(String cause) throws IOException {
    assertThat(readCsvCell(encodeEndOfDay(cause), "cause")).isEqualTo(cause);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "17, 17",
        "5db-10042-1, 5DB-10042-1",
        "ACME:1, ACME:1",
        "10042-1, 10042-1",
        "1-2, '1-2",
        "10:30, '10:30",
        "1.5, '1.5",
        "1E5, '1E5",
        "MAR-1, 'MAR-1",
        "1-MAR, '1-MAR",
        "TRUE, 'TRUE"
      })
  void protectsOnlyThoseAccountNamesThatLookLikeValues(String name, String expectedCell)
      throws IOException {
    BatchWriter batch = beginBatch(/* sessionId= */ 1);
    new RequestEncoder()
        .encodeCancel(
            AccountIds.parse(name), TextField.of("C"), TextField.of("A"), null, Side.NULL_VAL)
        .appendTo(batch);

    assertThat(readCsvCell(batch, "account")).isEqualTo(expectedCell);
  }

  @Test
  void printsFractionsExactlyAndATradersNameAsText() throws IOException {
    BatchWriter batch = beginBatch(/* sessionId= */ 1);
    new RequestEncoder()
        .encodeRequest(
            RecordType.ORDER,
            1,
            TextField.of("A"),
            null,
            TextField.of("BRK/B"),
            Side.SELL_SHORT,
            Quantities.parse("0.000001"),
            Prices.parse("0.60125"))
        .setVariant(RequestVariants.encodeOrder(OrderType.LIMIT, TimeInForce.GTC))
        .setTransactTimeMicros(1_000_001)
        .setCapacity(OrderCapacity.AGENCY)
        .setTrader(TextField.of("=T"))
        .appendTo(batch);

    assertThat(formatEvent(ExportFormat.CSV, batch))
        .contains(
            ",BRK/B,sell_short,0.000001,0.60125,",
            ",limit,gtc,,,,1970-01-01T00:00:01.000001Z,'=T,agency");
    assertThat(formatEvent(ExportFormat.JSONL, batch))
        .contains("\"quantity\":0.000001,\"price\":\"0.60125\"", "\"trader\":\"=T\"");
  }

  private static BatchWriter encodeCancel(String id) {
    BatchWriter batch = beginBatch(/* sessionId= */ 1);
    new RequestEncoder()
        .encodeCancel(1, TextField.of(id), TextField.of(id), null, Side.NULL_VAL)
        .appendTo(batch);
    return batch;
  }

  private static BatchWriter encodeEndOfDay(String text) {
    BatchWriter batch = beginBatch(Sessions.FIRST_OPERATOR);
    EndOfDayEncoder command =
        new EndOfDayEncoder()
            .wrap(batch.getBuffer(), batch.getBodyOffset())
            .tradingDay(1)
            .operator(text)
            .cause(text);
    batch.endRecord(EndOfDayEncoder.TEMPLATE_ID, command.encodedLength());
    return batch;
  }

  private static BatchWriter beginBatch(int sessionId) {
    BatchWriter batch = new BatchWriter(1000);
    batch.beginBatch(1, 0);
    batch.beginRun(sessionId, 0, 0);
    return batch;
  }

  private static String formatEvent(ExportFormat format, BatchWriter batch) throws IOException {
    BatchReader record = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
    record.next();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RowWriter rows = format.createWriter(output)) {
      rows.writeRow(
          Objects.requireNonNull(new EventDecoder(1, 0).decodeEvent(record, Reason.OK.code(), 0)));
    }
    return output.toString(UTF_8);
  }

  private static String readCsvCell(BatchWriter batch, String column) throws IOException {
    String text = formatEvent(ExportFormat.CSV, batch);
    return CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get())
        .getRecords()
        .getFirst()
        .get(column);
  }
}

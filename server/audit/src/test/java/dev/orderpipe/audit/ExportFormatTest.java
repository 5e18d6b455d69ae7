package dev.orderpipe.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.subscriber.EventDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Objects;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportFormatTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"=1+1", "+A1", "-A1", "@SUM(A1)", " =A1", "00123", "1E5", "MAR-1", "TRUE", "'a"})
  void protectsConvertibleTextInCsvOnly(String cause) throws IOException {
    String jsonLine = formatEvent(ExportFormat.JSONL, cause);

    assertThat(readCauseFromCsv(cause)).isEqualTo("'" + cause);
    assertThat(new ObjectMapper().readTree(jsonLine).get("cause").asText()).isEqualTo(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"A-1", "a,\"b\"", "line\nbreak"})
  void keepsOtherText(String cause) throws IOException {
    assertThat(readCauseFromCsv(cause)).isEqualTo(cause);
  }

  private static String formatEvent(ExportFormat format, String cause) throws IOException {
    BatchWriter batch = new BatchWriter(1000);
    batch.beginBatch(1, 0);
    batch.beginRun(Sessions.FIRST_OPERATOR, 0, 0);
    EndOfDayEncoder command =
        new EndOfDayEncoder()
            .wrap(batch.getBuffer(), batch.getBodyOffset())
            .tradingDay(1)
            .operator("alice")
            .cause(cause);
    batch.endRecord(EndOfDayEncoder.TEMPLATE_ID, command.encodedLength());
    BatchReader record = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
    record.next();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RowWriter rows = format.createWriter(output)) {
      rows.writeRow(
          Objects.requireNonNull(new EventDecoder(1, 0).decodeEvent(record, Reason.OK.code(), 0)));
    }
    return output.toString(UTF_8);
  }

  private static String readCauseFromCsv(String cause) throws IOException {
    String text = formatEvent(ExportFormat.CSV, cause);
    return CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get())
        .getRecords()
        .getFirst()
        .get("cause");
  }
}

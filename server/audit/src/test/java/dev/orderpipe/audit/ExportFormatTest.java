package dev.orderpipe.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportFormatTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"=1+1", "+A1", "-A1", "@SUM(A1)", " =A1", "00123", "1E5", "MAR-1", "TRUE", "'a"})
  void protectsConvertibleTextInCsvOnly(String id) throws IOException {
    String jsonLine = ExportFormat.JSONL.formatRow(Map.of(AuditColumn.ID, id));

    assertThat(readIdFromCsv(id)).isEqualTo("'" + id);
    assertThat(new ObjectMapper().readTree(jsonLine).get("id").asText()).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"A-1", "a,\"b\"", "line\nbreak"})
  void keepsOtherText(String id) throws IOException {
    assertThat(readIdFromCsv(id)).isEqualTo(id);
  }

  private static String readIdFromCsv(String id) throws IOException {
    String text =
        ExportFormat.CSV.formatHeader() + ExportFormat.CSV.formatRow(Map.of(AuditColumn.ID, id));
    return CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get())
        .getRecords()
        .getFirst()
        .get("id");
  }
}

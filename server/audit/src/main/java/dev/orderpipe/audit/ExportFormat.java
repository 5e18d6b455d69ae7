package dev.orderpipe.audit;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;

/** The file formats of an export. */
public enum ExportFormat {
  CSV,
  JSONL;

  /** Text that a spreadsheet may read as a formula, a number, a date or a truth value. */
  private static final Pattern CONVERTIBLE_TEXT =
      Pattern.compile(
          "(?is)\\P{L}.*|true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[-./,"
              + " \\d]+");

  public String formatHeader() {
    return this == CSV ? CSVFormat.RFC4180.format((Object[]) AuditColumn.values()) + "\n" : "";
  }

  public String formatRow(Map<AuditColumn, Object> values) {
    return (this == CSV ? formatCsv(values) : formatJson(values)) + "\n";
  }

  private static String formatCsv(Map<AuditColumn, Object> values) {
    return CSVFormat.RFC4180.format(
        Arrays.stream(AuditColumn.values())
            .map(column -> formatCell(column, values.getOrDefault(column, "").toString()))
            .toArray());
  }

  /** Text that starts with an apostrophe gets one too, so removing the first restores any text. */
  private static String formatCell(AuditColumn column, String text) {
    return column.isFreeText() && CONVERTIBLE_TEXT.matcher(text).matches() ? "'" + text : text;
  }

  private static String formatJson(Map<AuditColumn, Object> values) {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    values.forEach(
        (column, value) -> {
          if (value instanceof Number number) {
            object.put(column.toString(), number.longValue());
          } else {
            object.put(column.toString(), value.toString());
          }
        });
    return object.toString();
  }
}

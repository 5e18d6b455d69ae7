package dev.orderpipe.systemtests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads the CSV files that commands write. */
final class CsvRows {
  private static final CSVFormat FORMAT = CSVFormat.DEFAULT.builder().setHeader().get();

  private CsvRows() {}

  static List<CSVRecord> readRows(Path file) throws IOException {
    try (CSVParser parser = FORMAT.parse(Files.newBufferedReader(file))) {
      return parser.getRecords();
    }
  }

  static List<String> getValues(CSVRecord row, String... columns) {
    return Stream.of(columns).map(row::get).toList();
  }
}

package dev.orderpipe.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvReaderTest {
  private static final String ALPHABET = "ab ,,\"\"\n";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithCommonsCsvOnRandomText(boolean stripsPadding) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 10_000; round++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(12), 0, ALPHABET.length())
          .forEach(index -> text.append(ALPHABET.charAt(index)));
      text.append('\n');
      Optional<List<List<String>>> rows = readRows(text.toString(), stripsPadding);
      // Without padding, a space after a closing quote is an error, which Commons CSV ignores.
      if (rows.isEmpty() && !stripsPadding && text.indexOf("\" ") >= 0) {
        continue;
      }
      assertThat(rows)
          .as("rows of '%s'", text)
          .isEqualTo(readExpectedRows(text.toString(), stripsPadding));
    }
  }

  private static Optional<List<List<String>>> readRows(String text, boolean stripsPadding)
      throws IOException {
    CsvReader reader = new CsvReader(text, 1, new CsvReader.Format(',', stripsPadding));
    List<List<String>> rows = new ArrayList<>();
    try {
      while (reader.readRow()) {
        rows.add(List.copyOf(reader.getCells()));
      }
      return Optional.of(rows);
    } catch (MalformedFileException _) {
      return Optional.empty();
    }
  }

  private static Optional<List<List<String>>> readExpectedRows(String text, boolean stripsPadding)
      throws IOException {
    CSVFormat format = CSVFormat.RFC4180.builder().setIgnoreSurroundingSpaces(stripsPadding).get();
    try (CSVParser parser = CSVParser.parse(text, format)) {
      return Optional.of(parser.stream().map(CSVRecord::toList).toList());
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
  }
}

package dev.orderpipe.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelRowParserTest {
  private static final int ROW_COUNT = 30;
  private static final int MAX_CHUNK_LENGTH = 90;

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void returnsEveryRowOnceWhereverTheChunksEnd(String lineEnd) throws IOException {
    for (int chunkLength = 1; chunkLength < MAX_CHUNK_LENGTH; chunkLength++) {
      assertThat(parseTimes(createText("").replace("\n", lineEnd), chunkLength))
          .isEqualTo(LongStream.range(0, ROW_COUNT).boxed().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,1,deposit,1,X,none,\n0,9,\n", "0,1,deposit,1,X,1,\"open\nnote\n"})
  void namesTheLineOfTheFirstError(String lastRows) {
    for (int chunkLength = 1; chunkLength < MAX_CHUNK_LENGTH; chunkLength++) {
      int length = chunkLength;
      assertThatThrownBy(() -> parseTimes(createText(lastRows).replace("\n", "\r\n"), length))
          .isInstanceOf(MalformedFileException.class)
          .hasMessageStartingWith("line " + (2 + 4 * ROW_COUNT));
    }
  }

  /** Each row takes three lines, and is followed by an empty one. */
  private static String createText(String lastRows) {
    StringBuilder text = new StringBuilder("time_us,gateway,type,account,id,amount,note\n");
    for (int row = 0; row < ROW_COUNT; row++) {
      text.append(row).append(",1,deposit,1,D,5,\"first\n\"\"second\"\"\nthird\"\n\n");
    }
    return text + lastRows;
  }

  private static List<Long> parseTimes(String text, int chunkLength) throws IOException {
    CsvTable header =
        new CsvTable(
            new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
            Column.OF_REQUESTS,
            RowParser.REQUIRED_COLUMNS,
            List.of());
    List<Long> times = new ArrayList<>();
    new ParallelRowParser(header, chunkLength, /* gatewayCount= */ 1, /* hasExactIds= */ false)
        .parseRows((timeMicros, _) -> times.add(timeMicros));
    return times;
  }
}

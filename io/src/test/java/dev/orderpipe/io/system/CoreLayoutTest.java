package dev.orderpipe.io.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreLayoutTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      useHeadersInDisplayName = true,
      textBlock =
          """
          allowed | disk | polling cores            | background cores
          0xff    | 0    | [2, 3, 4, 5, 6, 7]       | {1}
          0xff    | 0x02 | [3, 4, 5, 6, 7, 1]       | {2}
          0xff    | 0xff | [2, 3, 4, 5, 6, 7]       | {1}
          0x3ff   | 0x01 | [3, 4, 5, 6, 7, 8]       | {2, 9}
          0xff00  | 0x01 | [10, 11, 12, 13, 14, 15] | {9}
          """)
  void dividesAllowedCores(long allowed, long disk, String polling, String background) {
    List<CoreLayout> layouts =
        IntStream.range(0, 6)
            .mapToObj(index -> CoreLayout.createPinned(toMask(allowed), toMask(disk), index))
            .toList();

    assertThat(layouts.stream().flatMap(layout -> layout.pollingMask().stream().boxed()).toList())
        .hasToString(polling);
    assertThat(layouts)
        .allSatisfy(layout -> assertThat(layout.backgroundMask()).hasToString(background));
  }

  private static BitSet toMask(long bits) {
    return BitSet.valueOf(new long[] {bits});
  }
}

package dev.orderpipe.io.system.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreAssignmentTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          allowed,  disk, spinsForDisk, index, threadCount, polling, background
          0123,     3,    false,        0,     4,           0,       012
          0123,     3,    false,        3,     4,           3,       012
          4567,     3,    false,        1,     4,           5,       4567
          01,       1,    false,        1,     4,           1,       01
          01234567, 7,    true,         0,     4,           3,       012
          01234567, 5,    true,         2,     4,           6,       012
          01234567, '',   true,         3,     4,           7,       0123
          01234567, 4567, true,         3,     4,           3,       0123
          """)
  void dividesTheProcessors(
      String allowed,
      String disk,
      boolean spinsForDisk,
      int index,
      int threadCount,
      String polling,
      String background) {
    PollingSettings settings =
        new PollingSettings(true, 1000, spinsForDisk).withOwnCore(index, threadCount);

    assertThat(CoreAssignment.create(settings, parseMask(allowed), parseMask(disk)))
        .isEqualTo(new CoreAssignment(parseMask(polling), parseMask(background)));
  }

  private static BitSet parseMask(String digits) {
    BitSet mask = new BitSet();
    digits.chars().forEach(digit -> mask.set(digit - '0'));
    return mask;
  }
}

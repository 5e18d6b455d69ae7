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
          allowed,  disk, spinsForDisk, index, threadCount, polling, background, isolation
          0123,     3,    false,        0,     4,           1,       0,          PARTIAL
          0123,     3,    false,        1,     4,           2,       0,          PARTIAL
          0123,     3,    false,        2,     4,           3,       0,          PARTIAL
          0123,     3,    false,        3,     4,           0,       0,          PARTIAL
          0123,     0,    false,        2,     4,           0,       1,          PARTIAL
          012345,   '',   false,        2,     4,           4,       01,         FULL
          01,       '',   false,        0,     1,           1,       0,          FULL
          0,        '',   false,        0,     1,           0,       0,          NONE
          01,       1,    false,        1,     2,           1,       01,         NONE
          01,       1,    false,        1,     4,           1,       01,         NONE
          01234567, 7,    false,        5,     12,          5,       0123456,    NONE
          01234567, 7,    true,         0,     4,           3,       012,        FULL
          01234567, 5,    true,         2,     4,           6,       012,        FULL
          01234567, '',   true,         3,     4,           7,       0123,       FULL
          01234567, 4567, true,         3,     4,           7,       0123,       FULL
          """)
  void dividesTheProcessors(
      String allowed,
      String disk,
      boolean spinsForDisk,
      int index,
      int threadCount,
      String polling,
      String background,
      CoreAssignment.Isolation isolation) {
    PollingSettings settings =
        new PollingSettings(true, 1000, spinsForDisk).withOwnCore(index, threadCount);

    CoreAssignment cores = CoreAssignment.create(settings, parseMask(allowed), parseMask(disk));

    assertThat(cores.polling()).isEqualTo(parseMask(polling));
    assertThat(cores.background()).isEqualTo(parseMask(background));
    assertThat(cores.isolation()).isEqualTo(isolation);
  }

  private static BitSet parseMask(String digits) {
    BitSet mask = new BitSet();
    digits.chars().forEach(digit -> mask.set(digit - '0'));
    return mask;
  }
}

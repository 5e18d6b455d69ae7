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
          allowed,  disk, spinsForDisk, index, threadCount, polling, background, isIsolated, isExclusive
          0123,     3,    false,        0,     4,           1,       0,          true,       false
          0123,     3,    false,        1,     4,           1,       0,          true,       false
          0123,     3,    false,        2,     4,           2,       0,          true,       true
          0123,     3,    false,        3,     4,           3,       0,          true,       true
          0123,     0,    false,        3,     4,           0,       1,          true,       true
          01234567, '',   false,        3,     8,           3,       01,         true,       false
          01234567, '',   false,        4,     8,           4,       01,         true,       true
          012345,   '',   false,        2,     4,           4,       01,         true,       true
          01,       '',   false,        0,     1,           1,       0,          true,       true
          0,        '',   false,        0,     1,           0,       0,          false,      false
          01,       1,    false,        1,     2,           1,       01,         false,      false
          01,       1,    false,        1,     4,           1,       01,         false,      false
          01234567, 7,    false,        5,     12,          5,       0123456,    false,      false
          01234567, 7,    true,         0,     4,           3,       012,        true,       true
          01234567, 5,    true,         2,     4,           6,       012,        true,       true
          01234567, '',   true,         3,     4,           7,       0123,       true,       true
          01234567, 4567, true,         3,     4,           7,       0123,       true,       true
          """)
  void dividesTheProcessors(
      String allowed,
      String disk,
      boolean spinsForDisk,
      int index,
      int threadCount,
      String polling,
      String background,
      boolean isIsolated,
      boolean isExclusive) {
    PollingSettings settings =
        new PollingSettings(true, 1000, spinsForDisk).withOwnCore(index, threadCount);

    CoreAssignment cores = CoreAssignment.create(settings, parseMask(allowed), parseMask(disk));

    assertThat(cores.polling()).isEqualTo(parseMask(polling));
    assertThat(cores.background()).isEqualTo(parseMask(background));
    assertThat(cores.isIsolated()).isEqualTo(isIsolated);
    assertThat(cores.isExclusive()).isEqualTo(isExclusive);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          allowed,  disk, index, threadCount, pollingOverflow, overflow
          0123,     3,    0,     4,           '',              02
          0123,     3,    1,     4,           023,             02
          0123,     3,    3,     4,           023,             02
          01234567, '',   2,     8,           '',              014567
          01234567, '',   3,     8,           014567,          014567
          012345,   5,    1,     4,           '',              01234
          01,       1,    1,     4,           '',              01
          """)
  void reservesTheProcessorOfAPairForItsFirstThreadUnderOverload(
      String allowed,
      String disk,
      int index,
      int threadCount,
      String pollingOverflow,
      String overflow) {
    PollingSettings settings =
        new PollingSettings(true, 1000, false).withOwnCore(index, threadCount);
    CoreAssignment cores = CoreAssignment.create(settings, parseMask(allowed), parseMask(disk));
    assertThat(cores.pollingOverflow()).isEqualTo(parseMask(pollingOverflow));
    assertThat(cores.overflow()).isEqualTo(parseMask(overflow));
  }

  private static BitSet parseMask(String digits) {
    BitSet mask = new BitSet();
    digits.chars().forEach(digit -> mask.set(digit - '0'));
    return mask;
  }
}

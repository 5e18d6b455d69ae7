package dev.orderpipe.protocol;

import static dev.orderpipe.protocol.BoundaryTable.NO_DAY;
import static dev.orderpipe.protocol.BoundaryTable.SECONDS_PER_DAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.orderpipe.protocol.BoundaryTable.Range;
import org.junit.jupiter.api.Test;

class BoundaryTableTest {
  private static final BoundaryTable TABLE =
      BoundaryTable.EMPTY
          .withRange(new Range(10, 12, 100, /* expiresOrders= */ true))
          .withRange(new Range(50_000, 50_001, -100, /* expiresOrders= */ false))
          .withRange(new Range(13, 13, 50, /* expiresOrders= */ true));

  @Test
  void findsADayOnlyBetweenTwoLoggedEnds() {
    assertThat(TABLE.findDay(10L * SECONDS_PER_DAY + 99)).isEqualTo(NO_DAY);
    assertThat(TABLE.findDay(10L * SECONDS_PER_DAY + 100)).isEqualTo(11);
    assertThat(TABLE.findDay(12L * SECONDS_PER_DAY + 100)).isEqualTo(13);
    assertThat(TABLE.findDay(13L * SECONDS_PER_DAY + 50)).isEqualTo(NO_DAY);
    assertThat(TABLE.findDay(50_000L * SECONDS_PER_DAY - 101)).isEqualTo(NO_DAY);
    assertThat(TABLE.findDay(50_000L * SECONDS_PER_DAY - 100)).isEqualTo(50_001);
  }

  @Test
  void decodesItsWords() {
    assertThat(BoundaryTable.decode(TABLE::getWord)).isEqualTo(TABLE);
  }

  @Test
  void refusesASecondEndOfADay() {
    assertThatIllegalStateException()
        .isThrownBy(() -> TABLE.withRange(new Range(13, 14, 50, /* expiresOrders= */ true)));
  }

  @Test
  void fullTableLosesTheFarthestRange() {
    BoundaryTable table = TABLE;
    for (int day = 14; day < 20; day++) {
      table = table.withRange(new Range(day, day, day, /* expiresOrders= */ true));
    }

    assertThat(table.ranges()).hasSize(BoundaryTable.MAX_RANGE_COUNT);
    assertThat(table.findRange(10)).isNotNull();
    assertThat(table.findRange(50_000)).isNull();
  }
}

package dev.orderpipe.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TradingDaysTest {
  @Test
  void convertsEveryEpochDayInBothDirections() {
    assertThat(IntStream.rangeClosed(0, TradingDays.MAX_EPOCH_DAY))
        .allMatch(day -> TradingDays.toEpochDay(TradingDays.fromEpochDay(day)) == day);
    assertThat(TradingDays.fromEpochDay(20_828)).isEqualTo(2027_01_10);
  }

  @Test
  void acceptsExactlyTheDatesThatHaveAnEpochDay() {
    assertThat(IntStream.range(1900_00_00, 2200_00_00).filter(TradingDays::isDate).count())
        .isEqualTo(TradingDays.MAX_EPOCH_DAY);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2027_01_10, -1, 1, 20_828, 2027_02_29, 2027_13_01, 2027_01_00})
  void rejectsNumberThatIsNoDate(int tradingDay) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TradingDays.toEpochDay(tradingDay))
        .withMessageEndingWith("such as 20270110, but is " + tradingDay);
  }
}

package dev.orderpipe.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MoneyTest {
  @ParameterizedTest
  @CsvSource({
    "412.50, 4125000",
    "+7, 70000",
    "7., 70000",
    "-.5, -5000",
    "0.0001, 1",
    "1.230000, 12300",
    "922337203685477.5807, 9223372036854775807"
  })
  void parsesPlainDecimal(String text, long expected) {
    assertThat(Money.parse(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "-", "1e3", "1,000", " 1", "1.2.3", "NaN", "\u0661"})
  void rejectsOtherNotation(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Money.parse(text))
        .withMessageContaining("not a plain decimal");
  }

  @ParameterizedTest
  @CsvSource({
    "0.00001, more than 4 decimals",
    "1e-1000000, more than 4 decimals",
    "922337203685477.5808, exceeds the maximum",
    "-922337203685477.5809, exceeds the maximum",
    "1e1000000, exceeds the maximum"
  })
  void rejectsUnrepresentableValue(BigDecimal value, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Money.fromDecimal(value))
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"0, 0.0000", "-1, -0.0001", "4125000, 412.5000"})
  void formatsWithFourDecimals(long money, String expected) {
    assertThat(Money.format(money)).isEqualTo(expected);
  }

  @Property(seed = "1")
  void parsesFormattedValue(@ForAll long money) {
    assertThat(Money.parse(Money.format(money))).isEqualTo(money);
  }
}

package dev.orderpipe.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderValuesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "500, 500, 500.0000",
    "500.00000000, 500, 500.0000",
    ".5, 0.5, 0.5000",
    "0.601250, 0.60125, 0.60125",
    "0.000001, 0.000001, 0.000001",
    "9223372036854.775807, 9223372036854.775807, 9223372036854.775807"
  })
  void formatsWhatItParsed(String text, String quantity, String price) {
    assertThat(Quantities.format(Quantities.parse(text))).isEqualTo(quantity);
    assertThat(Prices.format(Prices.parse(text))).isEqualTo(price);
  }

  @Test
  void wholeUnitsKeepTheirValue() {
    assertThat(Quantities.parse("9223372036854775807")).isEqualTo(Long.MAX_VALUE);
    assertThat(Prices.toUnits(Prices.parse("412.500000"))).isEqualTo(Money.parse("412.5"));
    assertThatIllegalStateException().isThrownBy(() -> Quantities.toUnits(Quantities.parse("0.5")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "-1", "1e3", "0.0000001", "9223372036854.775809", "9223372036854775808"})
  void rejectsInvalidText(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Quantities.parse(text));
    assertThatIllegalArgumentException().isThrownBy(() -> Prices.parse(text));
  }

  @Test
  void agreesWithBigDecimal() {
    for (int round = 0; round < 200_000; round++) {
      long quantity = createQuantity();
      long price = random.nextBoolean() ? createNumber() : Prices.fromMillionths(createNumber());
      long multiplier = random.nextBoolean() ? 1 : 1 + random.nextInt(Limits.MAX_MULTIPLIER);
      BigDecimal exact =
          Quantities.toDecimal(quantity)
              .multiply(Prices.toDecimal(price))
              .multiply(BigDecimal.valueOf(multiplier));

      assertThat(OrderValues.multiplyUp(quantity, price, multiplier))
          .isEqualTo(roundToMoney(exact, RoundingMode.UP));
      assertThat(OrderValues.multiplyDown(quantity, price, multiplier))
          .isEqualTo(roundToMoney(exact, RoundingMode.DOWN));
      long other = createQuantity();
      assertThat(Integer.signum(Quantities.compare(quantity, other)))
          .isEqualTo(Quantities.toDecimal(quantity).compareTo(Quantities.toDecimal(other)));
    }
  }

  private long createQuantity() {
    return random.nextBoolean() ? createNumber() : Quantities.fromMillionths(createNumber());
  }

  private long createNumber() {
    return random.nextLong() >>> (1 + random.nextInt(Long.SIZE - 1));
  }

  private static long roundToMoney(BigDecimal value, RoundingMode mode) {
    BigInteger money = value.setScale(Money.DECIMALS, mode).unscaledValue();
    return money.bitLength() < Long.SIZE ? money.longValue() : OrderValues.OVERFLOW;
  }
}

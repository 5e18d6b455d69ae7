package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DecimalsTest {
  @Test
  void scalesLikeBigInteger() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 100_000; i++) {
      long value = random.nextLong() >>> random.nextInt(1, 64);
      long numerator = random.nextLong() >>> random.nextInt(1, 64);
      long denominator = Math.max(1, random.nextLong() >>> random.nextInt(1, 64));
      BigInteger expected =
          BigInteger.valueOf(value)
              .multiply(BigInteger.valueOf(numerator))
              .divide(BigInteger.valueOf(denominator));

      assertThat(Decimals.scaleDown(value, numerator, denominator))
          .isEqualTo(expected.bitLength() < Long.SIZE ? expected.longValue() : -1);
    }
  }
}

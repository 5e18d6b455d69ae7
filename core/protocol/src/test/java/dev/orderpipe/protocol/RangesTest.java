package dev.orderpipe.protocol;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangesTest {
  @Test
  void acceptsBounds() {
    assertThatNoException().isThrownBy(() -> Ranges.checkRange("size", 3, 3, 3));
    assertThatNoException().isThrownBy(() -> Ranges.checkAtLeast("size", 3, 3));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4})
  void rejectsValueOutsideRange(long value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Ranges.checkRange("size", value, 1, 3))
        .withMessage("size must be between 1 and 3, but is " + value);
  }

  @Test
  void rejectsValueBelowMinimum() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Ranges.checkAtLeast("size", 0, 1))
        .withMessage("size must be at least 1, but is 0");
  }
}

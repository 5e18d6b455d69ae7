package dev.orderpipe.supervisor.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.operator.ExpiryProcedure.Action;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderExpiryTest {
  private static final Instant LAST_EXPIRY_TIME = Instant.parse("2027-01-10T23:59:00Z");

  @ParameterizedTest
  @CsvSource({
    "-PT168H, NEEDS_FORCE",
    "-PT1S, ALREADY_EXPIRED",
    "PT59M, ALREADY_EXPIRED",
    "PT1H, NEEDS_FORCE",
    "PT11H59M, NEEDS_FORCE",
    "PT12H, EXPIRE"
  })
  void selectsTheActionByTheAgeOfTheLastExpiry(Duration age, Action expected) {
    assertThat(ExpiryProcedure.selectAction(LAST_EXPIRY_TIME, LAST_EXPIRY_TIME.plus(age)))
        .isEqualTo(expected);
  }

  @Test
  void onlyTheFirstExpiryNeedsNoClusterTime() {
    assertThat(ExpiryProcedure.selectAction(null, null)).isEqualTo(Action.EXPIRE);
    assertThat(ExpiryProcedure.selectAction(LAST_EXPIRY_TIME, null)).isEqualTo(Action.NEEDS_FORCE);
  }
}

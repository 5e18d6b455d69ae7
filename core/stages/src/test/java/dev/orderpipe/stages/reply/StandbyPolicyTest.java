package dev.orderpipe.stages.reply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StandbyPolicyTest {
  private static final int SESSION_ID = 1;

  private final StandbyPolicy policy = new StandbyPolicy();
  private long nowNs;

  @Test
  void withholdsOnlyUnderLoadAndAnnouncesItEarlier() {
    recordInterval(StandbyPolicy.MIN_PRIMARY_SENDS / 2);
    assertThat(policy.mayGroupWithhold()).isTrue();
    assertThat(policy.isWithheld(SESSION_ID)).isFalse();

    recordInterval(StandbyPolicy.MIN_PRIMARY_SENDS);
    assertThat(policy.isWithheld(SESSION_ID)).isTrue();

    recordInterval(1);
    assertThat(policy.mayGroupWithhold()).isFalse();
    assertThat(policy.isWithheld(SESSION_ID)).isFalse();
  }

  @Test
  void grantGrowsOnlyWhileEveryWithheldCopyIsNeeded() {
    recordInterval(StandbyPolicy.MIN_PRIMARY_SENDS);
    assertThat(Stream.of(true, true, true, false).map(this::countSendsAfterNak))
        .containsExactly(2, 8, 32, 2);
  }

  private void recordInterval(int sendCount) {
    nowNs += StandbyPolicy.SAMPLE_INTERVAL_NS;
    policy.recordPrimarySends(sendCount, nowNs);
  }

  private int countSendsAfterNak(boolean needsAllWithheld) {
    policy.recordNak(SESSION_ID, needsAllWithheld);
    int sendCount = 0;
    for (; !policy.isWithheld(SESSION_ID); sendCount++) {
      policy.recordStandbySend(SESSION_ID);
    }
    return sendCount;
  }
}

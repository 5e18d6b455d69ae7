package dev.orderpipe.stages.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageHost;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Whatever the calendar does, a key keeps its first decision until its whole date expires. */
class ArbitraryCalendarTest {
  private static final int DAY_COUNT = 30;
  private static final int STEP_COUNT = 1500;

  private record Key(int day, int id) {}

  private final Map<Key, Long> originalSequences = new HashMap<>();
  private final Set<Integer> droppedDays = new HashSet<>();

  @RepeatedTest(20)
  void noKeyIsDecidedTwice(RepetitionInfo repetition) throws IOException {
    SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
    try (StageHost host = IdentityTable.createHost()) {
      int currentDay = 10;
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step % 50 == 0) {
          currentDay = random.nextBoolean() ? currentDay + 1 : 10 + random.nextInt(DAY_COUNT);
          host.applyRecords(
              List.of(
                  LoggedRecord.createTradingDayChanged(
                      currentDay, currentDay + random.nextInt(4), currentDay - random.nextInt(9))));
          host.reloadFromSnapshot();
        }
        int day = random.nextInt(10) == 0 ? 0 : currentDay + random.nextInt(-3, 3);
        submitOrder(host, new Key(day, random.nextInt(40)));
      }
    }
    assertThat(droppedDays).isNotEmpty().doesNotContain(0);
  }

  private void submitOrder(StageHost host, Key key) throws IOException {
    BatchReader output =
        host.applyRecords(List.of(LoggedRecord.createOrder(key.day(), 1, "A" + key.id(), 1, 1)));
    output.next();
    String answer = IdentityTable.describeOutput(output, sequence -> sequence);
    Long originalSequence = originalSequences.get(key);
    if (droppedDays.contains(key.day())) {
      assertThat(answer).isEqualTo("day_expired");
    } else if (originalSequence != null && answer.equals("day_expired")) {
      droppedDays.add(key.day());
    } else if (originalSequence != null) {
      assertThat(answer).isEqualTo("retry " + originalSequence);
    } else if (answer.startsWith("retry")) {
      assertThat(key.day()).as("the day of a request that finds another key's entry").isZero();
      originalSequences.put(key, Long.valueOf(answer.substring("retry ".length())));
    } else if (answer.matches("new.*|day_closed order")) {
      originalSequences.put(key, output.getSequence());
    } else {
      assertThat(answer).isIn("day_expired", "day_not_started");
    }
  }
}

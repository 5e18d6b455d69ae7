package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private final CongestionWindow window = new CongestionWindow();

  @Test
  void ignoresLossThatOtherFollowerMasks() {
    window.recordLoss(1, 10, 2, 5, 105);
    window.recordLoss(2, 30, 2, 20, 120);

    assertThat(measureSize()).isEqualTo(CongestionWindow.MAX_ENTRIES);
  }

  @Test
  void shrinksOncePerRoundTripWhenAllFollowersLose() {
    for (long lostIndex = 10; lostIndex < 100; lostIndex += 10) {
      window.recordLoss(1, lostIndex, 2, 5, 105);
      window.recordLoss(2, lostIndex, 2, 5, 105);
    }

    assertThat(measureSize()).isEqualTo(60);
  }

  @Test
  void growsFromItsMinimum() {
    window.recordLoss(1, 6, 1, 5, 6);
    assertThat(measureSize()).isEqualTo(CongestionWindow.MIN_ENTRIES);

    IntStream.range(0, 20_000).forEach(_ -> window.recordAppend());
    assertThat(measureSize()).isEqualTo(101);
  }

  private long measureSize() {
    return IntStream.iterate(0, count -> window.isOpen(0, count), count -> count + 1).count();
  }
}

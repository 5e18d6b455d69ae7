package dev.orderpipe.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReplayWindowTest {
  @Property(tries = 50, seed = "1")
  void acceptsExactlyTheNewCountersWithinWindow(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ReplayWindow window = new ReplayWindow();
    Set<Long> seen = new HashSet<>();
    long highest = 0;
    for (int i = 0; i < 5000; i++) {
      int spread = 1 << random.nextInt(1, 13);
      long counter = highest + random.nextInt(-4 * spread, spread);
      boolean expected = counter > 0 && counter > highest - ReplayWindow.SIZE && seen.add(counter);
      assertThat(window.add(counter)).isEqualTo(expected);
      highest = Math.max(highest, counter);
    }
  }
}

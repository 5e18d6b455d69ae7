package dev.orderpipe.feed.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SplitListTest {
  @Test
  void computesTheRangeOfAGrandchildAtEachSequenceNumber() {
    SplitList list =
        new SplitList(
            99,
            Stream.of(
                    new Split(0, 1, 800, 10),
                    new Split(0, 2, 400, 20),
                    new Split(2, 4, 600, 30),
                    new Split(4, 5, 700, 40))
                .map(split -> new SplitUpdate(split, Site.NONE))
                .toList());

    assertThat(list.computeRange(4, 10)).isEqualTo(HashRange.ALL);
    assertThat(list.computeRange(4, 40)).isEqualTo(new HashRange(600, 799));
    assertThat(list.computeRange(4, 41)).isEqualTo(new HashRange(600, 699));
  }
}

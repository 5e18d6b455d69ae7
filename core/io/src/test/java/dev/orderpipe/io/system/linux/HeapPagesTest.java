package dev.orderpipe.io.system.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
  private static final String HEAP_SUFFIX = " rw-s 00000000 00:01 7 /memfd:java_heap (deleted)";

  @Test
  void letsOneSlotMovePagesAtATime() {
    assertThat(HeapPages.getDelayMs(/* slot= */ 0, /* epochMs= */ 31_400)).isEqualTo(1600);
    assertThat(HeapPages.getDelayMs(/* slot= */ 1, /* epochMs= */ 31_400)).isZero();
    assertThat(HeapPages.getDelayMs(/* slot= */ 2, /* epochMs= */ 31_400)).isEqualTo(600);
  }

  @Test
  void movesEachPageOfAGrowingHeapOnce() {
    List<Long> addresses = new ArrayList<>();
    HeapPages pages = new HeapPages(addresses::add);

    pages.moveNewPages(
        List.of(
            "40000000000-40000400000" + HEAP_SUFFIX,
            "40000400000-48000000000 ---p 00000000 00:00 0",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0 [vsyscall]"));
    pages.moveNewPages(List.of("40000000000-40000600000" + HEAP_SUFFIX));

    assertThat(addresses).containsExactly(0x40000000000L, 0x40000200000L, 0x40000400000L);
  }
}

package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BatchWindowTest {
  private static final int CAPACITY_BYTES = 8000;
  private static final int BATCH_BYTES = 100;

  private final BatchWindow window = new BatchWindow(new ChunkAllocator(CAPACITY_BYTES), 128);

  @Test
  void boundsBatchesBehindGapAndMakesRoomForTheMissingOne() {
    for (long index = 2; index <= 1000; index++) {
      window.putEvictingNewest(index, createBatch(index), 0, BATCH_BYTES);
    }
    assertThat(LongStream.rangeClosed(1, 1000).filter(window::contains))
        .hasSize(CAPACITY_BYTES / BATCH_BYTES);
    assertThat(window.putEvictingNewest(1, createBatch(1), 0, BATCH_BYTES)).isTrue();
    assertThat(window.contains(2)).isTrue();
  }

  @Property(tries = 50, seed = "1")
  void neverReturnsBytesOfAnotherBatch(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 500; step++) {
      long index = Math.max(1, window.getFirstIndex() + random.nextInt(-10, 140));
      int length = random.nextInt(Long.BYTES, 4 * BATCH_BYTES);
      if (index < window.getFirstIndex() || window.contains(index)) {
        window.slideTo(index);
      } else if (random.nextBoolean()) {
        window.putEvictingOldest(index, createBatch(index), 0, length);
      } else {
        window.putEvictingNewest(index, createBatch(index), 0, length);
      }
      assertThat(
              LongStream.rangeClosed(window.getFirstIndex(), window.getLimitIndex())
                  .filter(window::contains))
          .allMatch(stored -> window.getBuffer(stored).getLong(window.getOffset(stored)) == stored);
    }
  }

  private static Buffer createBatch(long index) {
    Buffer batch = new Buffer(4 * BATCH_BYTES);
    batch.putLong(0, index);
    return batch;
  }
}

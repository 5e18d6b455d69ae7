package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.dispatch.RequestQuota.MAX_UNITS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.dispatch.RequestQuota.Share;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestQuotaTest {
  private final FakePipeline pipeline = new FakePipeline();

  @Test
  void boundsTheRequestsOfAllSessionsTogetherButAdmitsOneOfEach() {
    List<Integer> counts = createShares(1000).stream().map(share -> fillShare(share, 0)).toList();

    assertThat(counts.stream().mapToInt(count -> count).sum()).isLessThan(MAX_UNITS + 1000);
    assertThat(counts).doesNotContain(0);
  }

  @Test
  void convergesToEqualSharesAsRequestsAreAnswered() {
    List<Share> shares = createShares(8);
    int[] counts = shares.stream().mapToInt(share -> fillShare(share, 0)).toArray();
    for (int round = 0; round < MAX_UNITS; round++) {
      for (int index = 0; index < counts.length; index++) {
        shares.get(index).releaseUnits(0, 1);
        counts[index] += fillShare(shares.get(index), 0) - 1;
      }
    }

    assertThat(counts).containsOnly(MAX_UNITS / 8);
  }

  @Test
  void aFullPartitionTakesNothingFromAnother() {
    pipeline.partitionCount = 4;
    List<Share> shares = createShares(100);
    shares.forEach(share -> fillShare(share, 0));

    assertThat(shares.getFirst().requiresPause()).isFalse();
    assertThat(fillShare(shares.getFirst(), 1)).isEqualTo(MAX_UNITS / 4);
  }

  @Test
  void admitsRequestsToTheChildOfASplit() {
    Share share = createShares(1).getFirst();
    int parentCount = fillShare(share, 0);
    pipeline.partitionCount = 4;

    assertThat(fillShare(share, 3)).isEqualTo(MAX_UNITS / 4);
    share.releaseUnits(0, parentCount);
    assertThat(fillShare(share, 0)).isEqualTo(MAX_UNITS / 4);
  }

  @Test
  void aBacklogPausesOnlyTheBusiestSession() {
    List<Share> shares = createShares(3);
    shares.get(0).tryAcquire(0, 2000);
    shares.get(1).tryAcquire(0, 100);
    shares.get(2).tryAcquire(0, 1);
    assertThat(shares).noneMatch(Share::requiresPause);

    pipeline.backlogged = true;
    assertThat(shares).extracting(Share::requiresPause).containsExactly(true, false, false);
    assertThat(shares.getFirst().isExhausted()).isFalse();
  }

  private List<Share> createShares(int count) {
    return Stream.generate(new RequestQuota(pipeline, /* threadCount= */ 1)::createShare)
        .limit(count)
        .toList();
  }

  private static int fillShare(Share share, int partition) {
    int count = 0;
    while (share.tryAcquire(partition, 1)) {
      count++;
    }
    return count;
  }
}

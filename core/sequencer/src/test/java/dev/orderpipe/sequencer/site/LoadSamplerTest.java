package dev.orderpipe.sequencer.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestEncoder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadSamplerTest {
  private static final TextField ID = TextField.of("D");

  private final LoadSampler sampler = new LoadSampler(/* seed= */ 1);

  @Test
  void halvesTheRangeOfAnIdlePartition() {
    assertThat(sampler.selectBoundary(HashRange.ALL)).isEqualTo(Long.MIN_VALUE);
    assertThat(sampler.selectBoundary(new HashRange(-2, -1))).isEqualTo(-1);
  }

  @Test
  void halvesAnUnevenLoad() {
    long[] accounts =
        LongStream.range(0, 50_000).map(index -> index % 10 < 3 ? 7 : 8 + index % 997).toArray();
    addDeposits(accounts);

    HashRange childRange = new HashRange(sampler.selectBoundary(HashRange.ALL), -1);

    assertThat(LongStream.of(accounts).filter(childRange::containsAccount).count())
        .isBetween(24_000L, 26_000L);
  }

  @Test
  void separatesAnAccountWithMostOfTheLoadFromMostOthers() {
    addDeposits(LongStream.range(0, 10_000).map(index -> index % 10 < 9 ? 7 : 8 + index).toArray());

    HashRange childRange = new HashRange(sampler.selectBoundary(HashRange.ALL), -1);

    long sharingCount =
        LongStream.range(8, 1008)
            .filter(account -> childRange.containsAccount(account) == childRange.containsAccount(7))
            .count();
    assertThat(sharingCount).isLessThanOrEqualTo(500);
  }

  private void addDeposits(long[] accounts) {
    BatchWriter batch = new BatchWriter(BatchLayout.MAX_RECORD_BYTES * 2);
    for (long account : accounts) {
      batch.beginBatch(/* firstSequence= */ 1, /* timestampMicros= */ 0);
      batch.beginRun(/* sessionId= */ 1, 0, 0);
      new RequestEncoder().encodeTransfer(RecordType.DEPOSIT, account, ID, 1).appendTo(batch);
      sampler.addBatch(batch.getBuffer(), 0, batch.getLength());
    }
  }
}

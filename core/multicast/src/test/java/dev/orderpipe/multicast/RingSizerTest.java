package dev.orderpipe.multicast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.record.BatchWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RingSizerTest {
  @ParameterizedTest
  @ValueSource(ints = {10, 1000})
  void needsSixSecondsOfTheLogAtItsOriginalRate(int batchesPerSecond) {
    RingSizer sizer = new RingSizer();
    BatchWriter batch = new BatchWriter(1024);
    long maxBytes = 0;

    for (int i = 0; i < 60 * batchesPerSecond; i++) {
      batch.beginBatch(i + 1, i * 1_000_000L / batchesPerSecond);
      batch.beginRun(1, i, 0);
      batch.endRecord(1, 0);
      maxBytes = Math.max(maxBytes, sizer.recordBatch(batch.getBuffer(), 0, batch.getLength()));
    }

    assertThat(maxBytes).isEqualTo(6L * batchesPerSecond * batch.getLength());
  }
}

package dev.orderpipe.sequencer.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A request's length and type derive from its number, so a misnumbered request is visible. */
class BatchingTest {
  private static final int MAX_PAYLOAD_BYTES = 1024;

  @Test
  void acceptsOnlyContiguousRequestsWithinCredit() {
    RequestQueue queue = new RequestQueue(1, 10, 4);

    assertThat(offerRequests(queue, 11, 1)).isEqualTo(IntakeResult.GAP);
    assertThat(offerRequests(queue, Long.MAX_VALUE, 0)).isEqualTo(IntakeResult.GAP);
    assertThat(offerRequests(queue, 8, 2)).isEqualTo(IntakeResult.DUPLICATE);
    assertThat(offerRequests(queue, 8, 6)).isEqualTo(IntakeResult.ACCEPTED);
    assertThat(offerRequests(queue, 14, 1)).isEqualTo(IntakeResult.NO_CREDIT);
    assertThat(queue.getNextRequestNumber()).isEqualTo(14);
  }

  @Test
  void isLowOnCreditOnceHalfOfItIsUsed() {
    RequestQueue queue = new RequestQueue(1, 0, 8);

    offerRequests(queue, 0, 3);
    assertThat(queue.isLowOnCredit()).isFalse();
    offerRequests(queue, 3, 1);
    assertThat(queue.isLowOnCredit()).isTrue();
  }

  @Test
  void rejectsBrokenFraming() {
    RequestQueue queue = new RequestQueue(1, 0, 4);

    assertThat(queue.offerRequests(0, 0, new Buffer(new byte[] {0, 1, 5, 1}), 0, 4))
        .isEqualTo(IntakeResult.MALFORMED);
    assertThat(offerRequests(queue, -1, 3)).isEqualTo(IntakeResult.MALFORMED);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void givesBackloggedSessionsEqualShares() {
    FairBatcher batcher = new FairBatcher(MAX_PAYLOAD_BYTES, _ -> {});
    int[] backlogs = {50_000, 1000, 1000};
    for (int id = 0; id < backlogs.length; id++) {
      RequestQueue queue = new RequestQueue(id, 0, backlogs[id]);
      offerRequests(queue, 0, backlogs[id]);
      batcher.addQueue(queue);
    }

    long[] stampedCounts = new long[backlogs.length];
    while (stampedCounts[2] < 900) {
      verifyNextBatch(batcher, stampedCounts);
    }

    assertThat(stampedCounts[0]).isCloseTo(stampedCounts[2], withinPercentage(5));
  }

  @Property(tries = 100, seed = "1")
  void stampsEachRequestOnceInSessionOrder(@ForAll Random random) {
    FairBatcher batcher = new FairBatcher(MAX_PAYLOAD_BYTES, _ -> {});
    List<RequestQueue> queues = List.of(new RequestQueue(0, 0, 64), new RequestQueue(1, 0, 64));
    long[] stampedCounts = new long[queues.size()];
    for (int step = 0; step < 200; step++) {
      RequestQueue queue = queues.get(random.nextInt(queues.size()));
      boolean wasEmpty = queue.isEmpty();
      offerRequests(
          queue, queue.getNextRequestNumber() + random.nextInt(-5, 2), random.nextInt(15));
      if (wasEmpty && !queue.isEmpty()) {
        batcher.addQueue(queue);
      }
      if (random.nextBoolean() && batcher.hasRequests()) {
        verifyNextBatch(batcher, stampedCounts);
      }
    }
    while (batcher.hasRequests()) {
      verifyNextBatch(batcher, stampedCounts);
    }

    assertThat(stampedCounts)
        .containsExactly(
            queues.get(0).getNextRequestNumber(), queues.get(1).getNextRequestNumber());
  }

  private static void verifyNextBatch(FairBatcher batcher, long[] stampedCounts) {
    BatchWriter writer = new BatchWriter(MAX_PAYLOAD_BYTES);
    writer.beginBatch(1, 0);
    batcher.fillBatch(writer);
    int reservedBytes = writer.getLength();
    BatchReader batch = new BatchReader().wrap(writer.getBuffer(), 0, writer.getLength());
    while (batch.next()) {
      long number = stampedCounts[batch.getSessionId()]++;
      assertThat(batch.getRequestNumber()).isEqualTo(number);
      assertThat(batch.getType()).isEqualTo(getType(number));
      assertThat(batch.getBodyLength()).isEqualTo(getBodyLength(number));
      int length = BatchLayout.RECORD_HEADER_BYTES + batch.getBodyLength();
      reservedBytes +=
          BatchLayout.getReservedBytes(
                  batch.getBuffer(), batch.getBodyOffset() - BatchLayout.RECORD_HEADER_BYTES)
              - length;
    }
    assertThat(reservedBytes).isBetween(BatchLayout.HEADER_BYTES + 1, MAX_PAYLOAD_BYTES);
  }

  private static IntakeResult offerRequests(RequestQueue queue, long firstNumber, int count) {
    Buffer buffer = new Buffer(count * BatchLayout.MAX_RECORD_BYTES);
    int length = 0;
    for (long number = firstNumber; number < firstNumber + count; number++) {
      length += BatchLayout.putRecordHeader(buffer, length, getType(number), getBodyLength(number));
    }
    return queue.offerRequests(firstNumber, 0, buffer, 0, length);
  }

  private static int getType(long number) {
    return Math.floorMod(number, 251);
  }

  private static int getBodyLength(long number) {
    return number % 2 == 0 ? 0 : Math.floorMod(number * 37, BatchLayout.MAX_BODY_BYTES + 1);
  }
}

package dev.orderpipe.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.codec.EntryHeaderEncoder;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Buffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EntryRingTest {
  private static final int MAX_PAYLOAD_BYTES = 70_000;
  private static final int DECISION_COUNT = 19;

  private final AuditEntryRing ring = new AuditEntryRing();
  private final Buffer decisions = new Buffer(DECISION_COUNT);

  @Test
  void keepsEveryUnwrittenEntryUpToItsLimit() {
    long retainedNumber = 0;
    for (int stallCount = 0; stallCount < 3; stallCount++) {
      while (tryAppendEntry(retainedNumber)) {
        assertThat(ring.getBytesFrom(retainedNumber)).isLessThanOrEqualTo(AuditEntryRing.MAX_BYTES);
      }
      assertThat(ring.getBytesFrom(retainedNumber))
          .isGreaterThan(AuditEntryRing.MAX_BYTES - 2 * MAX_PAYLOAD_BYTES);
      for (long end = ring.getEndNumber() - 100; retainedNumber < end; retainedNumber++) {
        assertEntry(retainedNumber);
      }
    }
  }

  @Test
  void keepsOnlyTheHistoryOfWrittenEntries() {
    while (ring.getEndNumber() < 2000) {
      assertThat(tryAppendEntry(ring.getEndNumber())).isTrue();
    }

    long firstNumber = ring.findEntry(1);
    assertThat((int) ring.getBytesFrom(firstNumber))
        .isBetween(
            AuditEntryRing.HISTORY_BYTES - 2 * MAX_PAYLOAD_BYTES, AuditEntryRing.HISTORY_BYTES);
    assertThat(ring.copyEntries(firstNumber - 1, Long.MAX_VALUE, 1, new BulkMessage())).isZero();
    for (long number = firstNumber; number < ring.getEndNumber(); number++) {
      assertEntry(number);
    }
    assertThat(ring.getLastSequence()).isEqualTo(2000L * DECISION_COUNT);
  }

  private boolean tryAppendEntry(long retainedNumber) {
    long number = ring.getEndNumber();
    byte[] payload = createPayload(number);
    Buffer buffer = new Buffer(Entry.HEADER_BYTES + payload.length);
    new EntryHeaderEncoder().wrap(buffer, 0).payloadLength(payload.length);
    buffer.putBytes(Entry.HEADER_BYTES, payload, 0, payload.length);
    long firstSequence = 1 + number * DECISION_COUNT;
    return ring.tryAppend(
        new Entry().wrap(buffer, 0),
        0,
        decisions,
        0,
        DECISION_COUNT,
        firstSequence,
        retainedNumber);
  }

  private void assertEntry(long number) {
    BulkMessage copy = new BulkMessage();
    assertThat(ring.copyEntries(number, Long.MAX_VALUE, 1, copy)).isOne();
    byte[] bytes = copy.toByteArray();
    assertThat(Arrays.copyOfRange(bytes, DecidedEntry.HEADER_BYTES, bytes.length - DECISION_COUNT))
        .isEqualTo(createPayload(number));
  }

  private static byte[] createPayload(long number) {
    SplittableRandom random = new SplittableRandom(number);
    byte[] payload = new byte[random.nextInt(1, MAX_PAYLOAD_BYTES)];
    random.nextBytes(payload);
    return payload;
  }
}

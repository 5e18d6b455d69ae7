package dev.orderpipe.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchFramingTest {
  private static final long FIRST_SEQUENCE = 1L << 40;
  private static final long TIMESTAMP_MICROS = 1_234_567;

  private final BatchWriter writer = createWriter();

  @Property(tries = 200, seed = "1")
  void readsWrittenRuns(@ForAll @Size(max = 5) List<@Size(min = 1, max = 5) List<byte[]>> runs) {
    writer.beginBatch(FIRST_SEQUENCE, TIMESTAMP_MICROS);
    for (int sessionId = 0; sessionId < runs.size(); sessionId++) {
      writer.beginRun(sessionId, 100L * sessionId, 0);
      runs.get(sessionId)
          .forEach(body -> writer.appendRecord(200, new Buffer(body), 0, body.length));
    }

    BatchReader reader = createReader(writer);
    long expectedSequence = FIRST_SEQUENCE;
    for (int sessionId = 0; sessionId < runs.size(); sessionId++) {
      for (int i = 0; i < runs.get(sessionId).size(); i++) {
        assertThat(reader.next()).isTrue();
        assertThat(reader.getSequence()).isEqualTo(expectedSequence++);
        assertThat(reader.getSessionId()).isEqualTo(sessionId);
        assertThat(reader.getRequestNumber()).isEqualTo(100L * sessionId + i);
        assertThat(reader.isFirstInRun()).isEqualTo(i == 0);
        assertThat(reader.getType()).isEqualTo(200);
        assertThat(copyBody(reader)).isEqualTo(runs.get(sessionId).get(i));
      }
    }
    assertThat(reader.next()).isFalse();
    assertThat(reader.getSequence()).isEqualTo(expectedSequence - 1);
    assertThat(reader.getTimestampMicros()).isEqualTo(TIMESTAMP_MICROS);
  }

  @Test
  void copiesIdenticalPayloadAfterReset() {
    writer.beginRun(7, 50, 45);
    writer.appendDecision(Reason.OK);
    writer.appendDecision(Reason.OVERFLOW);
    writer.beginRun(8, 0, 0);
    writer.appendDecision(Reason.MALFORMED);
    BatchReader reader = createReader(writer);
    reader.next();

    reader.reset();
    BatchWriter copy = createWriter();
    while (reader.next()) {
      if (reader.isFirstInRun()) {
        copy.beginRun(reader);
      }
      copy.copyRecord(reader);
    }

    assertThat(copy.getLength()).isEqualTo(writer.getLength());
    assertThat(copy.getBuffer().byteArray()).isEqualTo(writer.getBuffer().byteArray());
  }

  @ParameterizedTest
  @CsvSource({"100, 90, 90", "100, 101, 100", "100000, 0, 83616"})
  void clampsOldestUnansweredToSessionWindow(
      long firstRequestNumber, long oldestUnanswered, long expected) {
    writer.beginRun(1, firstRequestNumber, oldestUnanswered);
    writer.appendDecision(Reason.OK);

    BatchReader reader = createReader(writer);
    reader.next();

    assertThat(reader.getOldestUnanswered()).isEqualTo(expected);
  }

  @Test
  void limitsBodyLength() {
    writer.beginRun(1, 0, 0);
    writer.endRecord(1, 255);
    BatchReader reader = createReader(writer);
    reader.next();

    assertThat(reader.getBodyLength()).isEqualTo(255);
    assertThatIllegalStateException().isThrownBy(() -> writer.endRecord(1, 256));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, -1", "2, 1", "3, -1", "6, -1", "7, 2"})
  void countsOnlyCompleteRecords(int length, int expected) {
    Buffer records = new Buffer(8);
    BatchLayout.putRecordHeader(records, 1, 9, 0);
    BatchLayout.putRecordHeader(records, 3, 9, 3);

    assertThat(BatchLayout.countRecords(records, 1, length)).isEqualTo(expected);
  }

  private static BatchWriter createWriter() {
    BatchWriter writer = new BatchWriter(8192);
    writer.beginBatch(FIRST_SEQUENCE, TIMESTAMP_MICROS);
    return writer;
  }

  /** Reads the payload at a nonzero offset, as in a datagram. */
  private static BatchReader createReader(BatchWriter writer) {
    int offset = 13;
    Buffer datagram = new Buffer(2 * offset + writer.getLength());
    datagram.putBytes(offset, writer.getBuffer(), 0, writer.getLength());
    return new BatchReader().wrap(datagram, offset, writer.getLength());
  }

  private static byte[] copyBody(BatchReader reader) {
    byte[] body = new byte[reader.getBodyLength()];
    reader.getBuffer().getBytes(reader.getBodyOffset(), body, 0, body.length);
    return body;
  }
}

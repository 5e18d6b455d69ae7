package dev.orderpipe.stages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.replica.stage.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A batch of one record that needs no disk read. */
public record SingleRecordBatch(
    long sequence,
    int sessionId,
    long requestNumber,
    long oldestUnanswered,
    int type,
    Buffer body) {
  /** Returns a reader that is on the output record. */
  public BatchReader applyTo(StateMachine machine) {
    return applyTo(machine, /* streamDigest= */ 0);
  }

  public BatchReader applyTo(StateMachine machine, long streamDigest) {
    BatchWriter input = createWriter();
    input.appendRecord(type, body, 0, RecordType.fromCode(type).getBlockLength());
    try {
      assertThat(machine.prepareBatch(createReader(input))).isTrue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    BatchWriter output = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
    output.beginBatch(sequence, 0);
    BatchReader reader = createReader(input);
    reader.setStreamDigest(streamDigest);
    machine.applyBatch(reader, output, new long[1]);
    return readFirstRecord(output);
  }

  private BatchWriter createWriter() {
    BatchWriter writer = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
    writer.beginBatch(sequence, 0);
    writer.beginRun(sessionId, requestNumber, oldestUnanswered);
    return writer;
  }

  private static BatchReader createReader(BatchWriter writer) {
    return new BatchReader().wrap(writer.getBuffer(), 0, writer.getLength());
  }

  private static BatchReader readFirstRecord(BatchWriter writer) {
    BatchReader reader = createReader(writer);
    assertThat(reader.next()).isTrue();
    return reader;
  }
}

package dev.orderpipe.subscriber;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.UnsupportedVersionException;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import org.junit.jupiter.api.Test;

/** Decodes a record of a type that a later version has added. */
class EventDecoderVersionTest {
  private static final int NEW_TYPE = 120;
  private static final int GATEWAY_ID = 1;

  private final EventDecoder decoder = new EventDecoder(/* clusterId= */ 1, /* partition= */ 0);

  @Test
  void skipsANewRecordOfTheSequencer() {
    assertThat(decoder.decodeEvent(createRecord(Sessions.SEQUENCER), Reason.OK.code(), 0)).isNull();
  }

  @Test
  void neverReportsAnAcceptedRequestAsInvalid() {
    assertThatExceptionOfType(UnsupportedVersionException.class)
        .isThrownBy(() -> decoder.decodeEvent(createRecord(GATEWAY_ID), Reason.OK.code(), 0));
    assertThat(decoder.decodeEvent(createRecord(GATEWAY_ID), Reason.MALFORMED.code(), 0))
        .extracting(FeedEvent::getType)
        .isEqualTo(EventType.INVALID);
  }

  private static BatchReader createRecord(int sessionId) {
    BatchWriter batch = new BatchWriter(100);
    batch.beginBatch(
        VersionRange.THIS_BUILD.max() + 1, /* firstSequence= */ 1, /* timestampMicros= */ 0);
    batch.beginRun(sessionId, 0, 0);
    batch.endRecord(NEW_TYPE, /* bodyLength= */ 0);
    BatchReader record = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
    record.next();
    return record;
  }
}

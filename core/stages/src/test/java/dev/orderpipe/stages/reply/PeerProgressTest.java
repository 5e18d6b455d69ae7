package dev.orderpipe.stages.reply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.control.ReplyProgressDecoder;
import dev.orderpipe.protocol.control.ReplyProgressEncoder;
import org.junit.jupiter.api.Test;

/** This replica's batches end at the multiples of 10, and a digest is the negated end. */
class PeerProgressTest {
  private final RecentBatches batches = new RecentBatches();
  private final PeerProgress peer = new PeerProgress(batches);

  PeerProgressTest() {
    for (long sequence = 10; sequence <= 100; sequence += 10) {
      batches.addBatch(sequence, -sequence, /* runCount= */ 1);
    }
  }

  @Test
  void onlyAnEqualDigestConfirms() {
    applyReport(10, -10, 0, 0);
    assertThat(releaseThrough(30)).isEqualTo(10);
    applyReport(20, /* digest= */ 1, 0, 0);
    assertThat(releaseThrough(30)).isEqualTo(10);
    applyReport(25, -30, 0, 0);
    assertThat(releaseThrough(30)).isEqualTo(10);
  }

  @Test
  void aPeerThatStaysAheadConfirmsOnlyReleasedBatches() {
    applyReport(30, -30, 0, 0);
    assertThat(releaseThrough(20)).isZero();
    applyReport(50, -50, 0, 0);
    assertThat(releaseThrough(40)).isEqualTo(30);
    applyReport(70, -70, 0, 0);
    assertThat(releaseThrough(60)).isEqualTo(50);
  }

  @Test
  void aDeliveryAfterAGapReplacesNoTransmission() {
    applyReport(50, -50, /* deliveredStart= */ 30, /* deliveredEnd= */ 50);
    assertThat(peer.skipDeliveredReplies(20)).isEqualTo(20);
    assertThat(peer.skipDeliveredReplies(30)).isEqualTo(50);
  }

  private long releaseThrough(long sequence) {
    batches.recordRelease(sequence, /* nowNs= */ 0);
    return peer.confirmReplies(sequence);
  }

  private void applyReport(long sequence, long digest, long deliveredStart, long deliveredEnd) {
    Buffer message = new Buffer(ReplyProgressEncoder.BLOCK_LENGTH);
    new ReplyProgressEncoder()
        .wrap(message, 0)
        .releasedSequence(sequence)
        .digest(digest)
        .deliveredStartSequence(deliveredStart)
        .deliveredEndSequence(deliveredEnd);
    peer.applyReport(
        new ReplyProgressDecoder()
            .wrap(message, 0, message.capacity(), ReplyProgressDecoder.SCHEMA_VERSION),
        /* nowNs= */ 0);
  }
}

package dev.orderpipe.sequencer.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PendingRoundTest {
  private static final int CREDIT = 8;

  private final PendingRound round = new PendingRound();
  private final RequestQueue queue = new RequestQueue(1, 0, CREDIT);

  @BeforeEach
  void stampFirstRequest() {
    addRequests(1, 0);
    queue.moveRun(new BatchWriter(100), 100);
    round.clear();
  }

  @Test
  void isCompleteWithLoneRequestOfSoleClient() {
    addRequests(1, /* oldestUnanswered= */ 1);

    assertThat(round.isComplete()).isTrue();
  }

  @Test
  void waitsIfAnotherClientSentLast() {
    round.addMessage(new RequestQueue(2, 0, CREDIT), 1);
    round.clear();
    addRequests(1, /* oldestUnanswered= */ 1);

    assertThat(round.isComplete()).isFalse();
  }

  @Test
  void waitsUntilHalfOfCreditIsUsed() {
    addRequests(CREDIT / 2 - 1, 0);
    assertThat(round.isComplete()).isFalse();

    addRequests(1, 0);
    assertThat(round.isComplete()).isTrue();
  }

  @Test
  void isCompleteWhenFull() {
    round.addMessage(queue, PendingRound.FULL_ROUND_BYTES);

    assertThat(round.isComplete()).isTrue();
  }

  private void addRequests(int count, long oldestUnanswered) {
    int length = count * BatchLayout.RECORD_HEADER_BYTES;
    queue.offerRequests(
        queue.getNextRequestNumber(), oldestUnanswered, new Buffer(length), 0, length);
    round.addMessage(queue, length);
  }
}

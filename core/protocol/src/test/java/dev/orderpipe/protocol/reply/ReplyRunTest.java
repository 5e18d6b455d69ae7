package dev.orderpipe.protocol.reply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStateEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplyRunTest {
  private final ReplyRunWriter writer = new ReplyRunWriter();
  private final ReplyRunQueue queue = new ReplyRunQueue();

  @Test
  void readsEveryKindOfReply() {
    Buffer state = new Buffer(AccountStateEncoder.BLOCK_LENGTH);
    new AccountStateEncoder().wrap(state, 0).balance(5).exposure(6).openOrderCount(7);
    writer.addDuplicate(Reason.OVERFLOW.code(), 3);
    writer.addDetail(Reason.OK.code(), RecordType.ACCOUNT_STATE, state, 0, state.capacity());
    writer.addDecision(Reason.DAY_EXPIRED.code());
    ReplyRunReader reader = new ReplyRunReader().wrap(writer.finishRun(2, 102, 0), 0);

    List<String> replies = new ArrayList<>();
    while (reader.next()) {
      replies.add(
          "%s at %d%s%s"
              .formatted(
                  Reason.fromCode(reader.getReasonCode()),
                  reader.getDecisionSequence(),
                  reader.isDuplicate() ? ", duplicate" : "",
                  reader.hasDetail()
                      ? ", exposure "
                          + reader
                              .getBuffer()
                              .getLong(
                                  reader.getDetailOffset()
                                      + BatchLayout.RECORD_HEADER_BYTES
                                      + AccountStateEncoder.exposureEncodingOffset())
                      : ""));
    }
    assertThat(replies)
        .containsExactly("overflow at 3, duplicate", "ok at 101, exposure 6", "day_expired at 102");
  }

  @Test
  void everyReasonCodeFitsBesideTheFlags() {
    assertThat(Reason.values()).allMatch(reason -> reason.code() <= ReplyRuns.REASON_MASK);
  }

  @Test
  void recognizesTruncatedAndEmptyRuns() {
    Buffer run = createRun(0, 3, 0);
    assertThat(ReplyRuns.hasRun(run, 0, ReplyRuns.getLength(run, 0))).isTrue();
    assertThat(ReplyRuns.hasRun(run, 0, ReplyRuns.getLength(run, 0) - 1)).isFalse();
    assertThat(ReplyRuns.hasRun(createRun(0, 0, 0), 0, ReplyRuns.MAX_BYTES)).isFalse();
  }

  @Test
  void queueSortsRunsAndReplacesOverlappedOnes() {
    queue.putRun(createRun(6, 9, 0), 0);
    queue.putRun(createRun(0, 2, 0), 0);
    queue.putRun(createRun(2, 4, 0), 0);
    queue.putRun(createRun(2, 4, 0), 0);
    assertThat(listRanges()).containsExactly("0-2", "2-4", "6-9");

    queue.putRun(createRun(1, 3, 0), 0);
    assertThat(listRanges()).containsExactly("1-3", "6-9");
  }

  @Test
  void queueReusesTheMemoryOfRemovedRuns() {
    for (int number = 0; number < 10_000; number++) {
      queue.putRun(createRun(number, number + 1, 0), 0);
      if (queue.hasRunBefore(number - 1L)) {
        queue.removeOldestRun();
      }
    }
    assertThat(listRanges()).containsExactly("9998-9999", "9999-10000");
    assertThat(queue.getBuffer().capacity()).isLessThanOrEqualTo(256);
  }

  @Test
  void equalRepliesWithDifferentDigestsDiffer() {
    ReplyRunQueue other = new ReplyRunQueue();
    queue.putRun(createRun(0, 2, 1), 0);
    other.putRun(createRun(0, 2, 2), 0);
    assertThat(queue.hasSameOldestRun(other)).isFalse();

    other.putRun(createRun(0, 2, 1), 0);
    assertThat(queue.hasSameOldestRun(other)).isTrue();
  }

  private Buffer createRun(int startNumber, int endNumber, long digest) {
    for (int number = startNumber; number < endNumber; number++) {
      writer.addDecision(Reason.OK.code());
    }
    return writer.finishRun(endNumber - 1L, endNumber, digest);
  }

  private List<String> listRanges() {
    Buffer runs = queue.getBuffer();
    return IntStream.iterate(
            queue.getStartOffset(),
            offset -> offset < queue.getEndOffset(),
            offset -> offset + ReplyRuns.getLength(runs, offset))
        .mapToObj(
            offset ->
                ReplyRuns.getStartNumber(runs, offset) + "-" + ReplyRuns.getEndNumber(runs, offset))
        .toList();
  }
}

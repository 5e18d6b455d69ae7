package dev.orderpipe.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Selects the records of one day. In each history, a 0 stands for a missing record. */
class CoverageTest {
  private static final int MONDAY = 20270111;
  private static final int TUESDAY = 20270112;
  private static final int WEDNESDAY = 20270113;
  private static final PartitionEnd UNPROVED_END = new PartitionEnd(0, "no sequencer answers");

  private Coverage coverage = new Coverage(AuditRange.DEFAULT);
  private long firstOwnSequence;

  @Test
  void selectsADateAgainAfterTheClocksHaveReturnedToIt() {
    assertThat(selectRecords(MONDAY, MONDAY, MONDAY + 7, MONDAY, TUESDAY)).containsExactly(1L, 3L);
    assertThat(coverage.findShortfall(UNPROVED_END)).isEmpty();
  }

  @Test
  void needsAProofOfTheEndWhileTheDateIsCurrent() {
    selectRecords(MONDAY, MONDAY, MONDAY + 7, MONDAY);

    assertThat(coverage.findShortfall(UNPROVED_END).orElseThrow()).contains("may be missing");
  }

  @Test
  void ignoresGapsBetweenOtherDays() {
    assertThat(selectRecords(TUESDAY, 7, 0, MONDAY, TUESDAY, WEDNESDAY, 0, WEDNESDAY))
        .containsExactly(4L);
    assertThat(coverage.findShortfall(UNPROVED_END)).isEmpty();
  }

  @Test
  void reportsAGapAtTheEndOfTheDay() {
    selectRecords(MONDAY, MONDAY, 0, TUESDAY);

    assertThat(coverage.findShortfall(UNPROVED_END).orElseThrow()).contains("2 to 2");
  }

  @Test
  void selectsADayNumberOfAnEarlierRelease() {
    assertThat(selectRecords(7, 7, 7, MONDAY, TUESDAY)).containsExactly(1L, 2L);
    assertThat(coverage.isFinished()).isTrue();
  }

  /** Returns the selected sequence numbers of a history in which each entry has one record. */
  @Test
  void aChildOmitsItsParentsRecordsAndNeedsNoneOfThem() {
    firstOwnSequence = 3;

    assertThat(selectRecords(MONDAY, 0, MONDAY, MONDAY, TUESDAY)).containsExactly(3L);
    assertThat(coverage.findShortfall(UNPROVED_END)).isEmpty();
    assertThat(selectRecords(MONDAY, 0, MONDAY, TUESDAY)).isEmpty();
    assertThat(coverage.findShortfall(UNPROVED_END)).isEmpty();
  }

  private List<Long> selectRecords(int requestedDay, int... entryDays) {
    coverage =
        new Coverage(
            new AuditRange(
                OptionalLong.empty(), OptionalLong.empty(), OptionalInt.of(requestedDay)),
            firstOwnSequence);
    List<Long> sequences = new ArrayList<>();
    for (int i = 0; i < entryDays.length; i++) {
      BatchWriter batch = new BatchWriter(1024);
      batch.beginBatch(i + 1, /* timestampMicros= */ 0);
      batch.beginRun(/* sessionId= */ 1, i, /* oldestUnanswered= */ 0);
      batch.endRecord(RecordType.DEPOSIT);
      BatchReader record = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
      record.next();
      if (entryDays[i] != 0 && coverage.addRecord(record, entryDays[i], Coverage.UNKNOWN_DAY)) {
        sequences.add(record.getSequence());
      }
    }
    return sequences;
  }
}

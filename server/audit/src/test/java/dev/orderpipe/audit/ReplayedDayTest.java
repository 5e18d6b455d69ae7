package dev.orderpipe.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.audit.HistorySelection.UnprovedFiles;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordEncoder;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.subscriber.EventDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Exports sequence numbers 3 to 5 of one date from a log, whose entries do not name their day. */
class ReplayedDayTest {
  private static final int DATE = 20270110;

  private final List<Long> sequences = new ArrayList<>();

  @Test
  void followsTheDayThroughTheRecordsBeforeTheRange() throws IOException {
    assertThat(replayFrom(1)).isEmpty();
    assertThat(sequences).containsExactly(3L, 4L, 5L);
  }

  @Test
  void reportsRecordsOfAnUnknownDayAsMissing() throws IOException {
    assertThat(replayFrom(2).orElseThrow()).contains("lacks sequence numbers 3 to 5");
  }

  private Optional<String> replayFrom(long firstSequence) throws IOException {
    Coverage coverage =
        new Coverage(new AuditRange(OptionalLong.of(3), OptionalLong.of(5), OptionalInt.of(DATE)));
    try (AuditCursor cursor =
        new AuditCursor(
            _ -> List.of(), new LoggedDigests(List.of(), _ -> {}), UnprovedFiles.OWN, _ -> {})) {
      EventMerger merger =
          new EventMerger(
              cursor,
              _ -> true,
              new EventDecoder(/* clusterId= */ 1, /* partition= */ 0),
              coverage,
              event -> sequences.add(event.getSequence()));
      for (long sequence = firstSequence; sequence <= 5; sequence++) {
        merger.onRecord(createRecord(sequence), Reason.OK.code(), /* originalSequence= */ 0);
      }
    }
    coverage.skipThrough(5);
    return coverage.findShortfall(new PartitionEnd(5, null));
  }

  private static BatchReader createRecord(long sequence) {
    BatchWriter batch = new BatchWriter(1024);
    batch.beginBatch(sequence, 0);
    batch.beginRun(sequence == 1 ? Sessions.SEQUENCER : 1, sequence, /* oldestUnanswered= */ 0);
    if (sequence == 1) {
      int day = TradingDays.toEpochDay(DATE);
      ControlRecordEncoder.appendRecord(new ControlRecord.TradingDayChanged(day, day, day), batch);
    } else {
      batch.endRecord(RecordType.DEPOSIT);
    }
    BatchReader record = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
    assertThat(record.next()).isTrue();
    return record;
  }
}

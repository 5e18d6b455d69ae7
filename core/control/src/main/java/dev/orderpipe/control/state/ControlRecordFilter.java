package dev.orderpipe.control.state;

import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.control.state.ControlRecord.Rewind;
import dev.orderpipe.control.state.ControlRecord.SlotReplaced;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.ActivateVersionDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.ResizeDecoder;
import org.jspecify.annotations.Nullable;

/** Selects the records of a batch that change the {@link SequencerState}. */
final class ControlRecordFilter {
  private final RecordValidator validator = new RecordValidator();

  static boolean isTimelineStart(BatchReader batch) {
    boolean isStart =
        batch.next()
            && batch.getSessionId() == Sessions.SEQUENCER
            && batch.getRecordType() == RecordType.TIMELINE_STARTED;
    batch.reset();
    return isStart;
  }

  static boolean concernsOnlyPrimary(ControlRecord record) {
    return record instanceof MembershipChanged
        || record instanceof SlotReplaced
        || record instanceof Rewind
        || record instanceof ControlRecord.EpochAdopted;
  }

  /** Returns the current record of {@code batch} if it takes effect. */
  @Nullable ControlRecord decodeRecord(BatchReader batch, CalendarState calendar) {
    if (!isControlRecord(batch)) {
      return null;
    }
    ControlRecord record = ControlRecordDecoder.decodeRecord(batch);
    return record instanceof EndOfDay end && end.number() != calendar.getLastEndOfDay().number() + 1
        ? null
        : record;
  }

  private boolean isControlRecord(BatchReader batch) {
    return batch.getSessionId() == Sessions.SEQUENCER
        || ((batch.getType() == EndOfDayDecoder.TEMPLATE_ID
                || batch.getType() == ActivateVersionDecoder.TEMPLATE_ID
                || batch.getRecordType() == RecordType.CHANGE_KEYS
                || batch.getType() == ResizeDecoder.TEMPLATE_ID)
            && validator.validate(batch) == Reason.OK);
  }
}

package dev.orderpipe.control.state;

import static java.util.Objects.requireNonNull;
import dev.orderpipe.control.state.ControlRecord.ActivateVersion;
import dev.orderpipe.control.state.ControlRecord.Checkpoint;
import dev.orderpipe.control.state.ControlRecord.CheckpointStable;
import dev.orderpipe.control.state.ControlRecord.Configure;
import dev.orderpipe.control.state.ControlRecord.DayBoundaries;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.ControlRecord.Resize;
import dev.orderpipe.control.state.ControlRecord.Rewind;
import dev.orderpipe.control.state.ControlRecord.SessionClosed;
import dev.orderpipe.control.state.ControlRecord.SessionOpened;
import dev.orderpipe.control.state.ControlRecord.SlotReplaced;
import dev.orderpipe.control.state.ControlRecord.TestCluster;
import dev.orderpipe.control.state.ControlRecord.TradingDayChanged;
import dev.orderpipe.control.state.ControlRecord.UndatedIdLimit;
import dev.orderpipe.control.state.ControlRecord.VersionActivated;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.ActivateVersionDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.ResizeDecoder;
import dev.orderpipe.protocol.slot.SlotTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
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

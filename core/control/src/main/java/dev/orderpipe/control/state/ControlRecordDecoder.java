package dev.orderpipe.control.state;

import dev.orderpipe.control.state.ControlRecord.Checkpoint;
import dev.orderpipe.control.state.ControlRecord.CheckpointStable;
import dev.orderpipe.control.state.ControlRecord.Configure;
import dev.orderpipe.control.state.ControlRecord.DayStarted;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.ControlRecord.MembershipChanged;
import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.ControlRecord.Resize;
import dev.orderpipe.control.state.ControlRecord.Rewind;
import dev.orderpipe.control.state.ControlRecord.SessionClosed;
import dev.orderpipe.control.state.ControlRecord.SessionOpened;
import dev.orderpipe.control.state.ControlRecord.SlotReplaced;
import dev.orderpipe.control.state.ControlRecord.TestCluster;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CheckpointStableDecoder;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.DayPlannedDecoder;
import dev.orderpipe.protocol.record.DayStartedDecoder;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.MembershipChangedDecoder;
import dev.orderpipe.protocol.record.OpenOrderLimitDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ResizeDecoder;
import dev.orderpipe.protocol.record.RewindDecoder;
import dev.orderpipe.protocol.record.SessionClosedDecoder;
import dev.orderpipe.protocol.record.SessionOpenedDecoder;
import dev.orderpipe.protocol.record.SlotReplacedDecoder;

/** Reads a {@link ControlRecord} from a batch. */
final class ControlRecordDecoder {
  private static final int VERSION = ConfigureDecoder.SCHEMA_VERSION;

  private ControlRecordDecoder() {}

  /** Decodes the record that {@code batch} is on, which must be valid. */
  static ControlRecord decodeRecord(BatchReader batch) {
    Buffer buffer = batch.getBuffer();
    int offset = batch.getBodyOffset();
    return switch (RecordType.fromCode(batch.getType())) {
      case CONFIGURE -> decodeConfigure(buffer, offset);
      case SESSION_OPENED -> decodeSessionOpened(buffer, offset);
      case SESSION_CLOSED -> decodeSessionClosed(buffer, offset);
      case MEMBERSHIP_CHANGED -> decodeMembershipChanged(buffer, offset);
      case SLOT_REPLACED -> decodeSlotReplaced(buffer, offset);
      case CHECKPOINT -> new Checkpoint();
      case CHECKPOINT_STABLE -> decodeCheckpointStable(buffer, offset);
      case REWIND -> decodeRewind(buffer, offset);
      case END_OF_DAY -> decodeEndOfDay(buffer, offset);
      case DAY_PLANNED -> decodeDayPlanned(buffer, offset);
      case DAY_STARTED -> decodeDayStarted(buffer, offset);
      case RESIZE -> decodeResize(buffer, offset);
      case OPEN_ORDER_LIMIT -> decodeOpenOrderLimit(buffer, offset);
      case TEST_CLUSTER -> new TestCluster();
      case ORDER,
          CANCEL,
          DEPOSIT,
          WITHDRAWAL,
          FILL,
          SETTLEMENT,
          MASS_CANCEL,
          ACCOUNT_QUERY,
          DECISION_QUERY,
          ORDER_STATUS_QUERY,
          KILL_SWITCH,
          ORDER_LIMIT,
          CONTROL_QUERY,
          NEW_ORDER,
          NEW_CANCEL,
          NEW_FILL,
          ORDER_LOOKUP,
          NEW_DEPOSIT,
          NEW_WITHDRAWAL,
          NEW_SETTLEMENT,
          NEW_MASS_CANCEL,
          RETRY,
          DATED_DECISION,
          DECISION,
          ACCOUNT_STATE,
          ORDER_STATE,
          CONTROL_STATE,
          REPLY,
          UNKNOWN ->
          throw new IllegalStateException(
              "unknown control record type "
                  + batch.getType()
                  + " at sequence "
                  + batch.getSequence());
    };
  }

  private static Configure decodeConfigure(Buffer buffer, int offset) {
    var record =
        new ConfigureDecoder().wrap(buffer, offset, ConfigureDecoder.BLOCK_LENGTH, VERSION);
    return new Configure(
        new PartitionSettings(
            record.partition(),
            record.partitionCount(),
            record.accountCount(),
            record.maxOpenOrders()),
        record.hashKeyHigh(),
        record.hashKeyLow());
  }

  private static SessionOpened decodeSessionOpened(Buffer buffer, int offset) {
    var record =
        new SessionOpenedDecoder().wrap(buffer, offset, SessionOpenedDecoder.BLOCK_LENGTH, VERSION);
    int addressOffset = offset + SessionOpenedDecoder.addressEncodingOffset();
    return new SessionOpened(
        record.sessionId(),
        record.sessionNumber(),
        record.nonce(),
        Addresses.decode(buffer, addressOffset, record.port()));
  }

  private static SessionClosed decodeSessionClosed(Buffer buffer, int offset) {
    var record =
        new SessionClosedDecoder().wrap(buffer, offset, SessionClosedDecoder.BLOCK_LENGTH, VERSION);
    return new SessionClosed(record.sessionId());
  }

  private static MembershipChanged decodeMembershipChanged(Buffer buffer, int offset) {
    var record =
        new MembershipChangedDecoder()
            .wrap(buffer, offset, MembershipChangedDecoder.BLOCK_LENGTH, VERSION);
    return new MembershipChanged(NodeId.ALL.get(record.nodeIndex()), record.cause());
  }

  private static CheckpointStable decodeCheckpointStable(Buffer buffer, int offset) {
    var record =
        new CheckpointStableDecoder()
            .wrap(buffer, offset, CheckpointStableDecoder.BLOCK_LENGTH, VERSION);
    return new CheckpointStable(
        record.checkpointIndex(),
        new StageDigests(record.digests(0), record.digests(1), record.digests(2)));
  }

  private static SlotReplaced decodeSlotReplaced(Buffer buffer, int offset) {
    var record =
        new SlotReplacedDecoder().wrap(buffer, offset, SlotReplacedDecoder.BLOCK_LENGTH, VERSION);
    int addressOffset = offset + SlotReplacedDecoder.addressEncodingOffset();
    return new SlotReplaced(
        NodeId.ALL.get(record.nodeIndex()), Addresses.decode(buffer, addressOffset, record.port()));
  }

  private static Rewind decodeRewind(Buffer buffer, int offset) {
    var record = new RewindDecoder().wrap(buffer, offset, RewindDecoder.BLOCK_LENGTH, VERSION);
    return new Rewind(record.epoch(), record.checkpointIndex());
  }

  private static EndOfDay decodeEndOfDay(Buffer buffer, int offset) {
    var record = new EndOfDayDecoder().wrap(buffer, offset, EndOfDayDecoder.BLOCK_LENGTH, VERSION);
    return new EndOfDay(record.tradingDay());
  }

  private static DayStarted decodeDayPlanned(Buffer buffer, int offset) {
    DayPlannedDecoder record =
        new DayPlannedDecoder().wrap(buffer, offset, DayPlannedDecoder.BLOCK_LENGTH, VERSION);
    return new DayStarted(
        record.tradingDay(),
        record.epochDay(),
        record.startMicros(),
        record.previousStartMicros(),
        new ClosePlan(
            record.scheduleId(),
            new ClosePlan.ClockSteps(record.clockStepMicros(), record.bootMicros()),
            new ClosePlan.Dating(
                record.originalEpochDay(),
                record.originalStartMicros(),
                record.originalPreviousStartMicros()),
            ClosePlan.StartKind.fromCode(record.startKind()),
            record.closedEpochDay()));
  }

  private static DayStarted decodeDayStarted(Buffer buffer, int offset) {
    var record =
        new DayStartedDecoder().wrap(buffer, offset, DayStartedDecoder.BLOCK_LENGTH, VERSION);
    return new DayStarted(
        record.tradingDay(),
        record.epochDay(),
        record.startMicros(),
        record.previousStartMicros(),
        ClosePlan.UNKNOWN);
  }

  private static Resize decodeResize(Buffer buffer, int offset) {
    var record = new ResizeDecoder().wrap(buffer, offset, ResizeDecoder.BLOCK_LENGTH, VERSION);
    return new Resize(record.accountCount(), record.gatewayCount(), record.maxOpenOrders());
  }

  private static OpenOrderLimit decodeOpenOrderLimit(Buffer buffer, int offset) {
    var record =
        new OpenOrderLimitDecoder()
            .wrap(buffer, offset, OpenOrderLimitDecoder.BLOCK_LENGTH, VERSION);
    return new OpenOrderLimit(record.maxOpenOrders(), record.maxAccountRows());
  }
}

package dev.orderpipe.control.state;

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
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.ActivateVersionDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CheckpointStableDecoder;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.DayBoundariesDecoder;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.EpochAdoptedDecoder;
import dev.orderpipe.protocol.record.KeyChangeCodec;
import dev.orderpipe.protocol.record.MembershipChangedDecoder;
import dev.orderpipe.protocol.record.OpenOrderLimitDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ResizeDecoder;
import dev.orderpipe.protocol.record.RewindDecoder;
import dev.orderpipe.protocol.record.SessionClosedDecoder;
import dev.orderpipe.protocol.record.SessionOpenedDecoder;
import dev.orderpipe.protocol.record.SlotReplacedDecoder;
import dev.orderpipe.protocol.record.TradingDayChangedDecoder;
import dev.orderpipe.protocol.record.UndatedIdLimitDecoder;
import dev.orderpipe.protocol.record.VersionActivatedDecoder;

/** Reads a {@link ControlRecord} from a batch. */
public final class ControlRecordDecoder {
  private static final int VERSION = ConfigureDecoder.SCHEMA_VERSION;

  private ControlRecordDecoder() {}

  /** Decodes the record that {@code batch} is on, which must be valid. */
  public static ControlRecord decodeRecord(BatchReader batch) {
    SiteRecord siteRecord = SiteRecordCodec.decodeRecord(batch);
    if (siteRecord != null) {
      return siteRecord;
    }
    SplitRecord splitRecord = SplitRecordCodec.decodeRecord(batch);
    if (splitRecord != null) {
      return splitRecord;
    }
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
      case EPOCH_ADOPTED ->
          new ControlRecord.EpochAdopted(
              buffer.getInt(offset + EpochAdoptedDecoder.epochEncodingOffset()));
      case END_OF_DAY -> decodeEndOfDay(buffer, offset);
      case DAY_BOUNDARIES -> decodeDayBoundaries(buffer, offset);
      case TRADING_DAY_CHANGED -> decodeTradingDayChanged(buffer, offset);
      case UNDATED_ID_LIMIT -> decodeUndatedIdLimit(buffer, offset);
      case RESIZE -> decodeResize(buffer, offset);
      case OPEN_ORDER_LIMIT -> decodeOpenOrderLimit(buffer, offset);
      case CHANGE_KEYS -> new ControlRecord.ChangeKeys(KeyChangeCodec.decodeChange(batch));
      case ACTIVATE_VERSION -> decodeActivateVersion(buffer, offset);
      case VERSION_ACTIVATED -> decodeVersionActivated(buffer, offset);
      case TEST_CLUSTER -> new TestCluster();
      default ->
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
        record.gatewayEpoch(),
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
    return new EndOfDay(record.number(), record.tradingDay());
  }

  private static DayBoundaries decodeDayBoundaries(Buffer buffer, int offset) {
    var record =
        new DayBoundariesDecoder().wrap(buffer, offset, DayBoundariesDecoder.BLOCK_LENGTH, VERSION);
    return new DayBoundaries(
        new BoundaryTable.Range(
            record.firstDay(),
            record.lastDay(),
            record.endOffsetSeconds(),
            record.expiresOrders() != 0));
  }

  private static TradingDayChanged decodeTradingDayChanged(Buffer buffer, int offset) {
    var record =
        new TradingDayChangedDecoder()
            .wrap(buffer, offset, TradingDayChangedDecoder.BLOCK_LENGTH, VERSION);
    return new TradingDayChanged(record.currentDay(), record.latestDay(), record.retainedDay());
  }

  private static UndatedIdLimit decodeUndatedIdLimit(Buffer buffer, int offset) {
    var record =
        new UndatedIdLimitDecoder()
            .wrap(buffer, offset, UndatedIdLimitDecoder.BLOCK_LENGTH, VERSION);
    return new UndatedIdLimit(record.maxUndatedIds());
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

  private static ActivateVersion decodeActivateVersion(Buffer buffer, int offset) {
    var record =
        new ActivateVersionDecoder()
            .wrap(buffer, offset, ActivateVersionDecoder.BLOCK_LENGTH, VERSION);
    return new ActivateVersion(record.version());
  }

  private static VersionActivated decodeVersionActivated(Buffer buffer, int offset) {
    var record =
        new VersionActivatedDecoder()
            .wrap(buffer, offset, VersionActivatedDecoder.BLOCK_LENGTH, VERSION);
    return new VersionActivated(record.version());
  }
}

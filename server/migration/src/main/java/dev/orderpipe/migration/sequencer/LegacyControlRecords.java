package dev.orderpipe.migration.sequencer;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.migration.record.CheckpointStableDecoder;
import dev.orderpipe.migration.record.ConfigureDecoder;
import dev.orderpipe.migration.record.EndOfDayDecoder;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.MembershipChangedDecoder;
import dev.orderpipe.migration.record.OpenOrderLimitDecoder;
import dev.orderpipe.migration.record.ResizeDecoder;
import dev.orderpipe.migration.record.RewindDecoder;
import dev.orderpipe.migration.record.SessionClosedDecoder;
import dev.orderpipe.migration.record.SessionOpenedDecoder;
import dev.orderpipe.migration.record.SlotReplacedDecoder;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.EjectionCause;
import org.jspecify.annotations.Nullable;

/** Translates the legacy records whose effect on the sequencer's state is unchanged. */
public final class LegacyControlRecords {
  private static final int VERSION = ConfigureDecoder.SCHEMA_VERSION;

  private LegacyControlRecords() {}

  /** Returns null for any other record. The one that {@code batch} is on must be valid. */
  public static @Nullable ControlRecord decodeRecord(BatchReader batch) {
    Buffer buffer = batch.getBuffer();
    int offset = batch.getBodyOffset();
    LegacyRecordType type = LegacyRecordType.of(batch);
    int length = type.getBlockLength();
    return switch (type) {
      case CONFIGURE -> convert(new ConfigureDecoder().wrap(buffer, offset, length, VERSION));
      case SESSION_OPENED ->
          convert(new SessionOpenedDecoder().wrap(buffer, offset, length, VERSION));
      case SESSION_CLOSED ->
          new ControlRecord.SessionClosed(
              new SessionClosedDecoder().wrap(buffer, offset, length, VERSION).sessionId());
      case MEMBERSHIP_CHANGED ->
          convert(new MembershipChangedDecoder().wrap(buffer, offset, length, VERSION));
      case SLOT_REPLACED ->
          convert(new SlotReplacedDecoder().wrap(buffer, offset, length, VERSION));
      case CHECKPOINT -> new ControlRecord.Checkpoint();
      case CHECKPOINT_STABLE ->
          convert(new CheckpointStableDecoder().wrap(buffer, offset, length, VERSION));
      case REWIND -> convert(new RewindDecoder().wrap(buffer, offset, length, VERSION));
      case RESIZE -> convert(new ResizeDecoder().wrap(buffer, offset, length, VERSION));
      case OPEN_ORDER_LIMIT ->
          convert(new OpenOrderLimitDecoder().wrap(buffer, offset, length, VERSION));
      case TEST_CLUSTER -> new ControlRecord.TestCluster();
      default -> null;
    };
  }

  private static ControlRecord convert(ConfigureDecoder record) {
    return new ControlRecord.Configure(
        new PartitionSettings(
            record.partition(),
            record.partitionCount(),
            record.accountCount(),
            record.maxOpenOrders()),
        record.hashKeyHigh(),
        record.hashKeyLow());
  }

  private static ControlRecord convert(SessionOpenedDecoder record) {
    int addressOffset = record.offset() + SessionOpenedDecoder.addressEncodingOffset();
    return new ControlRecord.SessionOpened(
        record.sessionId(),
        record.sessionNumber(),
        /* gatewayEpoch= */ 0,
        record.nonce(),
        Addresses.decode(record.buffer(), addressOffset, record.port()));
  }

  private static ControlRecord convert(MembershipChangedDecoder record) {
    return new ControlRecord.MembershipChanged(
        NodeId.ALL.get(record.nodeIndex()), EjectionCause.get(record.cause()));
  }

  private static ControlRecord convert(SlotReplacedDecoder record) {
    int addressOffset = record.offset() + SlotReplacedDecoder.addressEncodingOffset();
    return new ControlRecord.SlotReplaced(
        NodeId.ALL.get(record.nodeIndex()),
        Addresses.decode(record.buffer(), addressOffset, record.port()));
  }

  private static ControlRecord convert(CheckpointStableDecoder record) {
    return new ControlRecord.CheckpointStable(
        record.checkpointIndex(),
        new StageDigests(record.digests(0), record.digests(1), record.digests(2)));
  }

  private static ControlRecord convert(RewindDecoder record) {
    return new ControlRecord.Rewind(record.epoch(), record.checkpointIndex());
  }

  private static ControlRecord convert(ResizeDecoder record) {
    return new ControlRecord.Resize(
        record.accountCount(), record.gatewayCount(), record.maxOpenOrders());
  }

  private static ControlRecord convert(OpenOrderLimitDecoder record) {
    return new ControlRecord.OpenOrderLimit(record.maxOpenOrders(), record.maxAccountRows());
  }

  /** Returns the number of the day that an accepted record opens, or 0 if it opens none. */
  public static int findOpenedDay(BatchReader batch) {
    return switch (LegacyRecordType.of(batch)) {
      case CONFIGURE, TEST_CLUSTER -> 1;
      case END_OF_DAY ->
          1
              + batch
                  .getBuffer()
                  .getInt(batch.getBodyOffset() + EndOfDayDecoder.tradingDayEncodingOffset());
      default -> 0;
    };
  }
}

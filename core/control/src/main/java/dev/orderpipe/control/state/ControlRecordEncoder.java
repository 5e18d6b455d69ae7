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
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.record.ActivateVersionEncoder;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CheckpointEncoder;
import dev.orderpipe.protocol.record.CheckpointStableEncoder;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.DayBoundariesEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.EpochAdoptedEncoder;
import dev.orderpipe.protocol.record.KeyChangeCodec;
import dev.orderpipe.protocol.record.MembershipChangedEncoder;
import dev.orderpipe.protocol.record.OpenOrderLimitEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ResizeEncoder;
import dev.orderpipe.protocol.record.RewindEncoder;
import dev.orderpipe.protocol.record.SessionClosedEncoder;
import dev.orderpipe.protocol.record.SessionOpenedEncoder;
import dev.orderpipe.protocol.record.SlotReplacedEncoder;
import dev.orderpipe.protocol.record.TestClusterEncoder;
import dev.orderpipe.protocol.record.TradingDayChangedEncoder;
import dev.orderpipe.protocol.record.UndatedIdLimitEncoder;
import dev.orderpipe.protocol.record.VersionActivatedEncoder;

/** Appends a {@link ControlRecord} to a batch. */
public final class ControlRecordEncoder {
  private ControlRecordEncoder() {}

  public static void appendRecord(ControlRecord record, BatchWriter batch) {
    switch (record) {
      case SiteRecord site -> SiteRecordCodec.appendRecord(site, batch);
      case SplitRecord split -> SplitRecordCodec.appendRecord(split, batch);
      case Configure configure -> appendConfigure(configure, batch);
      case SessionOpened opened -> appendSessionOpened(opened, batch);
      case SessionClosed closed -> appendSessionClosed(closed, batch);
      case MembershipChanged change -> appendMembershipChanged(change, batch);
      case SlotReplaced replaced -> appendSlotReplaced(replaced, batch);
      case Checkpoint _ ->
          batch.endRecord(CheckpointEncoder.TEMPLATE_ID, CheckpointEncoder.BLOCK_LENGTH);
      case CheckpointStable stable -> appendCheckpointStable(stable, batch);
      case Rewind rewind -> appendRewind(rewind, batch);
      case ControlRecord.EpochAdopted(int epoch) -> {
        new EpochAdoptedEncoder().wrap(batch.getBuffer(), batch.getBodyOffset()).epoch(epoch);
        batch.endRecord(EpochAdoptedEncoder.TEMPLATE_ID, EpochAdoptedEncoder.BLOCK_LENGTH);
      }
      case EndOfDay endOfDay -> appendEndOfDay(endOfDay, batch);
      case DayBoundaries boundaries -> appendDayBoundaries(boundaries.range(), batch);
      case TradingDayChanged change -> appendTradingDayChanged(change, batch);
      case UndatedIdLimit limit -> appendUndatedIdLimit(limit, batch);
      case Resize resize -> appendResize(resize, batch);
      case OpenOrderLimit limit -> appendOpenOrderLimit(limit, batch);
      case ControlRecord.ChangeKeys command ->
          batch.endRecord(
              RecordType.CHANGE_KEYS.getCode(),
              KeyChangeCodec.encodeChange(
                  command.change(), "", "", batch.getBuffer(), batch.getBodyOffset()));
      case ActivateVersion command -> appendActivateVersion(command, batch);
      case VersionActivated activated -> appendVersionActivated(activated, batch);
      case TestCluster _ ->
          batch.endRecord(TestClusterEncoder.TEMPLATE_ID, TestClusterEncoder.BLOCK_LENGTH);
    }
  }

  private static void appendDayBoundaries(BoundaryTable.Range range, BatchWriter batch) {
    new DayBoundariesEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .firstDay(range.firstDay())
        .lastDay(range.lastDay())
        .endOffsetSeconds(range.endOffsetSeconds())
        .expiresOrders(Flags.encode(range.expiresOrders()));
    batch.endRecord(DayBoundariesEncoder.TEMPLATE_ID, DayBoundariesEncoder.BLOCK_LENGTH);
  }

  private static void appendTradingDayChanged(TradingDayChanged record, BatchWriter batch) {
    new TradingDayChangedEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .currentDay(record.currentDay())
        .latestDay(record.latestDay())
        .retainedDay(record.retainedDay());
    batch.endRecord(TradingDayChangedEncoder.TEMPLATE_ID, TradingDayChangedEncoder.BLOCK_LENGTH);
  }

  private static void appendUndatedIdLimit(UndatedIdLimit record, BatchWriter batch) {
    new UndatedIdLimitEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .maxUndatedIds(record.maxUndatedIds());
    batch.endRecord(UndatedIdLimitEncoder.TEMPLATE_ID, UndatedIdLimitEncoder.BLOCK_LENGTH);
  }

  private static void appendResize(Resize record, BatchWriter batch) {
    ResizeEncoder encoder =
        new ResizeEncoder()
            .wrap(batch.getBuffer(), batch.getBodyOffset())
            .accountCount(record.accountCount())
            .gatewayCount(record.gatewayCount())
            .maxOpenOrders(record.maxOpenOrders())
            .operator("sequencer")
            .cause("configuration");
    batch.endRecord(ResizeEncoder.TEMPLATE_ID, encoder.encodedLength());
  }

  private static void appendOpenOrderLimit(OpenOrderLimit record, BatchWriter batch) {
    new OpenOrderLimitEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .maxOpenOrders(record.maxOpenOrders())
        .maxAccountRows(record.maxAccountRows());
    batch.endRecord(OpenOrderLimitEncoder.TEMPLATE_ID, OpenOrderLimitEncoder.BLOCK_LENGTH);
  }

  private static void appendConfigure(Configure record, BatchWriter batch) {
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .partition(record.settings().partition())
        .partitionCount(record.settings().partitionCount())
        .accountCount(record.settings().accountCount())
        .maxOpenOrders(record.settings().maxOpenOrders())
        .hashKeyHigh(record.hashKeyHigh())
        .hashKeyLow(record.hashKeyLow());
    batch.endRecord(ConfigureEncoder.TEMPLATE_ID, ConfigureEncoder.BLOCK_LENGTH);
  }

  private static void appendSessionOpened(SessionOpened record, BatchWriter batch) {
    new SessionOpenedEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .sessionId(record.sessionId())
        .sessionNumber(record.sessionNumber())
        .gatewayEpoch(record.gatewayEpoch())
        .nonce(record.nonce())
        .putAddress(Addresses.encode(record.address()), 0, Addresses.LENGTH)
        .port(record.address().getPort());
    batch.endRecord(SessionOpenedEncoder.TEMPLATE_ID, SessionOpenedEncoder.BLOCK_LENGTH);
  }

  private static void appendSessionClosed(SessionClosed record, BatchWriter batch) {
    new SessionClosedEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .sessionId(record.sessionId());
    batch.endRecord(SessionClosedEncoder.TEMPLATE_ID, SessionClosedEncoder.BLOCK_LENGTH);
  }

  private static void appendMembershipChanged(MembershipChanged record, BatchWriter batch) {
    new MembershipChangedEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .nodeIndex((byte) record.node().index())
        .cause(record.cause());
    batch.endRecord(MembershipChangedEncoder.TEMPLATE_ID, MembershipChangedEncoder.BLOCK_LENGTH);
  }

  private static void appendCheckpointStable(CheckpointStable record, BatchWriter batch) {
    new CheckpointStableEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .checkpointIndex(record.checkpointIndex())
        .putDigests(record.digests().order(), record.digests().risk(), record.digests().reply());
    batch.endRecord(CheckpointStableEncoder.TEMPLATE_ID, CheckpointStableEncoder.BLOCK_LENGTH);
  }

  private static void appendSlotReplaced(SlotReplaced record, BatchWriter batch) {
    new SlotReplacedEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .nodeIndex((byte) record.node().index())
        .putAddress(Addresses.encode(record.address()), 0, Addresses.LENGTH)
        .port(record.address().getPort());
    batch.endRecord(SlotReplacedEncoder.TEMPLATE_ID, SlotReplacedEncoder.BLOCK_LENGTH);
  }

  private static void appendRewind(Rewind record, BatchWriter batch) {
    new RewindEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .epoch(record.epoch())
        .checkpointIndex(record.checkpointIndex());
    batch.endRecord(RewindEncoder.TEMPLATE_ID, RewindEncoder.BLOCK_LENGTH);
  }

  private static void appendEndOfDay(EndOfDay record, BatchWriter batch) {
    EndOfDayEncoder encoder =
        new EndOfDayEncoder()
            .wrap(batch.getBuffer(), batch.getBodyOffset())
            .number(record.number())
            .tradingDay(record.tradingDay())
            .operator("sequencer")
            .cause("schedule");
    batch.endRecord(EndOfDayEncoder.TEMPLATE_ID, encoder.encodedLength());
  }

  private static void appendActivateVersion(ActivateVersion record, BatchWriter batch) {
    ActivateVersionEncoder encoder =
        new ActivateVersionEncoder()
            .wrap(batch.getBuffer(), batch.getBodyOffset())
            .version((short) record.version())
            .operator("sequencer")
            .cause("configuration");
    batch.endRecord(ActivateVersionEncoder.TEMPLATE_ID, encoder.encodedLength());
  }

  private static void appendVersionActivated(VersionActivated record, BatchWriter batch) {
    new VersionActivatedEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .version((short) record.version());
    batch.endRecord(VersionActivatedEncoder.TEMPLATE_ID, VersionActivatedEncoder.BLOCK_LENGTH);
  }
}

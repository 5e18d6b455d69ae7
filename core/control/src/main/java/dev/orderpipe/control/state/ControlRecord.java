package dev.orderpipe.control.state;

import dev.orderpipe.protocol.BoundaryTable;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.record.EjectionCause;
import java.net.InetSocketAddress;

/**
 * A record of {@code control-entries.xml} or {@code commands.xml} that changes the {@link
 * SequencerState}. The leader gives each of its own records a batch of its own; only an operator's
 * command shares one with requests.
 */
public sealed interface ControlRecord
    permits SiteRecord,
        SplitRecord,
        ControlRecord.Configure,
        ControlRecord.SessionOpened,
        ControlRecord.SessionClosed,
        ControlRecord.MembershipChanged,
        ControlRecord.SlotReplaced,
        ControlRecord.Checkpoint,
        ControlRecord.CheckpointStable,
        ControlRecord.Rewind,
        ControlRecord.EpochAdopted,
        ControlRecord.EndOfDay,
        ControlRecord.DayBoundaries,
        ControlRecord.TradingDayChanged,
        ControlRecord.UndatedIdLimit,
        ControlRecord.Resize,
        ControlRecord.OpenOrderLimit,
        ControlRecord.ActivateVersion,
        ControlRecord.ChangeKeys,
        ControlRecord.VersionActivated,
        ControlRecord.TestCluster {
  record Configure(PartitionSettings settings, long hashKeyHigh, long hashKeyLow)
      implements ControlRecord {}

  record SessionOpened(
      int sessionId, long sessionNumber, long gatewayEpoch, long nonce, InetSocketAddress address)
      implements ControlRecord {}

  record SessionClosed(int sessionId) implements ControlRecord {}

  record MembershipChanged(NodeId node, EjectionCause cause) implements ControlRecord {}

  record SlotReplaced(NodeId node, InetSocketAddress address) implements ControlRecord {}

  record Checkpoint() implements ControlRecord {}

  record CheckpointStable(long checkpointIndex, StageDigests digests) implements ControlRecord {}

  record Rewind(int epoch, long checkpointIndex) implements ControlRecord {}

  record EpochAdopted(int epoch) implements ControlRecord {}

  /** All days in these records are epoch days. */
  record EndOfDay(int number, int tradingDay) implements ControlRecord {}

  record DayBoundaries(BoundaryTable.Range range) implements ControlRecord {}

  record TradingDayChanged(int currentDay, int latestDay, int retainedDay)
      implements ControlRecord {
    public TradingDayChanged withLatestDay(int day) {
      return new TradingDayChanged(currentDay, day, retainedDay);
    }
  }

  record UndatedIdLimit(long maxUndatedIds) implements ControlRecord {}

  record Resize(long accountCount, int gatewayCount, long maxOpenOrders) implements ControlRecord {}

  record OpenOrderLimit(long maxOpenOrders, long maxAccountRows) implements ControlRecord {
    /** An account with its controls takes the memory of at most so many open orders. */
    public static final int ORDERS_PER_ACCOUNT = 2;

    /**
     * Returns the memory of both limits in open orders, or 0 before the replicas reported theirs.
     */
    public long getRequiredCapacity() {
      return maxAccountRows == Long.MAX_VALUE
          ? 0
          : maxOpenOrders + ORDERS_PER_ACCOUNT * maxAccountRows;
    }
  }

  record ActivateVersion(int version) implements ControlRecord {}

  /** An operator's command. */
  record ChangeKeys(KeyChange change) implements ControlRecord {}

  record VersionActivated(int version) implements ControlRecord {}

  record TestCluster() implements ControlRecord {}
}

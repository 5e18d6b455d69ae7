package dev.orderpipe.migration.sequencer;

import dev.orderpipe.control.state.ControlRecord.OpenOrderLimit;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.SequencerSnapshotBuilder;
import dev.orderpipe.control.state.Session;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.protocol.slot.SlotTable;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A sequencer snapshot of versions 1 to 3.
 *
 * @param state the same state in the format of this build, which has no day numbers
 * @param dayNumber the current trading day, counted from 1
 * @param epochDay its date, or null if no two clocks had confirmed one
 */
public record LegacySnapshot(ByteBuffer state, int dayNumber, @Nullable Integer epochDay) {
  private static final int LAST_VERSION = 3;
  private static final int CHECKPOINT_INDEX_OFFSET = 16;
  private static final int CLOSE_PLAN_BYTES = 49;
  private static final int SESSION_COUNT = 1257;
  private static final int TEST_CLUSTER_FLAG = 1;

  /** An open session has the tag 1 before version 3, and no opening time. */
  private static final byte TIMED_SESSION_TAG = 2;

  public static boolean isLegacy(byte[] snapshot) {
    int version = ByteBuffer.wrap(snapshot).getInt();
    return version >= 1 && version <= LAST_VERSION;
  }

  /** Reads a {@code snapshot} that {@link #isLegacy}, and that follows the entry {@code index}. */
  public static LegacySnapshot decode(long index, byte[] snapshot) {
    ByteBuffer input = ByteBuffer.wrap(snapshot);
    int version = input.getInt();
    SequencerSnapshotBuilder builder =
        new SequencerSnapshotBuilder(index, input.getLong(), input.getInt());
    builder.setNewestCheckpoint(input.getLong(), input.getLong(), input.getLong());
    int dayNumber = input.getInt();
    skipBytes(input, 2 * Long.BYTES);
    int epochDay = version > 1 ? input.getInt() : 0;
    boolean isConfirmed = version > 1 && input.get() != 0;
    skipBytes(input, version > 2 ? CLOSE_PLAN_BYTES : 0);
    builder.setStableCheckpoints(readCheckpoint(input), readCheckpoint(input));
    for (NodeId node : NodeId.ALL) {
      builder.setMember(node, EjectionCause.get(input.getShort()), input.getInt(), input.getLong());
    }
    builder.setOverwrittenOperatorNumber(input.getLong());
    for (int id = 0; id < SESSION_COUNT; id++) {
      builder.setSession(id, readSession(input), input.getLong());
    }
    readSettings(input, version, builder);
    builder.setSlotTable(input.hasRemaining() ? SlotTable.readFrom(input) : SlotTable.INITIAL);
    return new LegacySnapshot(
        ByteBuffer.wrap(builder.buildSnapshot()), dayNumber, isConfirmed ? epochDay : null);
  }

  /** Converts the {@code restore-point} of any release, which follows its newest checkpoint. */
  public static byte[] convertRestorePoint(byte[] snapshot) {
    return isLegacy(snapshot)
        ? decode(ByteBuffer.wrap(snapshot).getLong(CHECKPOINT_INDEX_OFFSET), snapshot)
            .state()
            .array()
        : snapshot;
  }

  private static StableCheckpoint readCheckpoint(ByteBuffer input) {
    return new StableCheckpoint(
        input.getLong(),
        input.getLong(),
        new StageDigests(input.getLong(), input.getLong(), input.getLong()));
  }

  private static Session readSession(ByteBuffer input) {
    long number = input.getLong();
    long nonce = input.getLong();
    byte tag = input.get();
    if (tag == 0) {
      return new Session(number, /* gatewayEpoch= */ 0, nonce, null, Session.UNKNOWN_TIME);
    }
    byte[] host = new byte[Addresses.LENGTH];
    input.get(host);
    InetSocketAddress address = Addresses.decode(new Buffer(host), 0, input.getChar());
    long openMicros = tag == TIMED_SESSION_TAG ? input.getLong() : Session.UNKNOWN_TIME;
    return new Session(number, /* gatewayEpoch= */ 0, nonce, address, openMicros);
  }

  private static void readSettings(
      ByteBuffer input, int version, SequencerSnapshotBuilder builder) {
    boolean isTestCluster = version > 1 && (input.get() & TEST_CLUSTER_FLAG) != 0;
    PartitionSettings settings =
        new PartitionSettings(
            input.getInt(), input.getInt(), input.getLong(), input.getLong(), isTestCluster);
    OpenOrderLimit limit =
        version > 1
            ? new OpenOrderLimit(input.getLong(), input.getLong())
            : new OpenOrderLimit(settings.maxOpenOrders(), Long.MAX_VALUE);
    builder.setSettings(isTestCluster, settings, limit);
  }

  private static void skipBytes(ByteBuffer input, int count) {
    input.position(input.position() + count);
  }
}

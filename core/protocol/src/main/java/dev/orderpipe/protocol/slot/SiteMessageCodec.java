package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.slot.SiteMessage.Action;
import dev.orderpipe.protocol.slot.SiteMessage.Command;
import dev.orderpipe.protocol.slot.SiteMessage.MapRequest;
import dev.orderpipe.protocol.slot.SiteMessage.MapUpdate;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link SiteMessage} and its type byte and fields. */
final class SiteMessageCodec {
  /** A {@link Status} is the longest message. */
  static final int MAX_BYTES = 1 + 6 * Long.BYTES + 6 + SiteMap.MAX_ENCODED_BYTES;

  /** The types of all other slot messages are lower. */
  static final byte FIRST_TYPE = 20;

  private static final byte MAP_REQUEST = FIRST_TYPE;
  private static final byte MAP_UPDATE = 21;
  private static final byte STATUS = 22;
  private static final byte COMMAND = 23;
  private static final List<Action> ACTIONS = List.of(Action.values());

  private SiteMessageCodec() {}

  static void writeMessage(SiteMessage message, ByteBuffer output) {
    switch (message) {
      case SplitMessage split -> SplitMessageCodec.writeMessage(split, output);
      case MapRequest _ -> output.put(MAP_REQUEST);
      case MapUpdate(SiteMap map, long standbySequence) -> {
        map.writeTo(output.put(MAP_UPDATE));
        output.putLong(standbySequence);
      }
      case Status status -> {
        output.put(STATUS).putLong(status.siteId()).put((byte) status.replicaIndex());
        output.put(Flags.encode(status.leader())).put(Flags.encode(status.available()));
        output.put((byte) status.maxVersion()).putLong(status.lastSequence());
        output.putLong(status.lastTimestampMicros()).putLong(status.clockMicros());
        output
            .putLong(status.lagMillis())
            .putLong(status.silenceMillis())
            .putChar((char) status.mapVersion());
        status.map().writeTo(output);
      }
      case Command command -> {
        output.put(COMMAND).putLong(command.siteId()).putLong(command.expectedVersion());
        command.standby().writeTo(output.put((byte) ACTIONS.indexOf(command.action())));
        output.putInt(command.maxLagMillis());
      }
    }
  }

  /** Returns null if {@code type} is not that of a site message. */
  static @Nullable SiteMessage readFields(byte type, ByteBuffer input) {
    return switch (type) {
      case MAP_REQUEST -> new MapRequest();
      case MAP_UPDATE -> new MapUpdate(SiteMap.readFrom(input), input.getLong());
      case STATUS ->
          new Status(
              input.getLong(),
              Objects.checkIndex(input.get(), NodeId.GROUP_SIZE),
              input.get() != 0,
              input.get() != 0,
              Byte.toUnsignedInt(input.get()),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getLong(),
              input.getChar(),
              SiteMap.readFrom(input));
      case COMMAND ->
          new Command(
              input.getLong(),
              input.getLong(),
              ACTIONS.get(input.get()),
              Site.readFrom(input),
              input.getInt());
      default -> SplitMessageCodec.readFields(type, input);
    };
  }
}

package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.slot.SlotMessage.HostRequest;
import dev.orderpipe.protocol.slot.SlotMessage.HostResponse;
import dev.orderpipe.protocol.slot.SlotMessage.ReplaceRequest;
import dev.orderpipe.protocol.slot.SlotMessage.ReplaceResponse;
import dev.orderpipe.protocol.slot.SlotMessage.TableRequest;
import dev.orderpipe.protocol.slot.SlotMessage.TableUpdate;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link SlotMessage} and its type byte and fields. */
final class SlotMessageCodec {
  private static final byte TABLE_REQUEST = 1;
  private static final byte TABLE_UPDATE = 2;
  private static final byte HOST_REQUEST = 3;
  private static final byte HOST_RESPONSE = 4;
  private static final byte REPLACE_REQUEST = 5;
  private static final byte REPLACE_RESPONSE = 6;
  private static final List<ReplaceResult> RESULTS = List.of(ReplaceResult.values());

  private SlotMessageCodec() {}

  static void writeMessage(SlotMessage message, ByteBuffer output) {
    switch (message) {
      case KeyMessage key -> KeyMessageCodec.writeMessage(key, output);
      case SiteMessage site -> SiteMessageCodec.writeMessage(site, output);
      case TableRequest(int knownVersion) -> output.put(TABLE_REQUEST).putInt(knownVersion);
      case TableUpdate(SlotTable table) -> table.writeTo(output.put(TABLE_UPDATE));
      case HostRequest(long nonce, NodeId node, int maxNodeCount, long openOrderCapacity) -> {
        SlotFields.writeNode(node, output.put(HOST_REQUEST).putLong(nonce));
        output.putInt(maxNodeCount).putLong(openOrderCapacity);
      }
      case HostResponse(long nonce, int nodeCount, boolean reserved, boolean saturated) ->
          output
              .put(HOST_RESPONSE)
              .putLong(nonce)
              .putInt(nodeCount)
              .put(Flags.encode(reserved))
              .put(Flags.encode(saturated));
      case ReplaceRequest(long nonce, long token, NodeId node, InetAddress host) -> {
        SlotFields.writeNode(node, output.put(REPLACE_REQUEST).putLong(nonce).putLong(token));
        SlotFields.writeAddress(new InetSocketAddress(host, 0), output);
      }
      case ReplaceResponse(long nonce, long token, ReplaceResult result) ->
          output
              .put(REPLACE_RESPONSE)
              .putLong(nonce)
              .putLong(token)
              .put((byte) RESULTS.indexOf(result));
    }
  }

  /**
   * Returns null unless {@code input} starts with a message, to which a later version may append.
   */
  static @Nullable SlotMessage readMessage(ByteBuffer input) {
    try {
      return readFields(input.get(), input);
    } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
      return null;
    }
  }

  private static @Nullable SlotMessage readFields(byte type, ByteBuffer input) {
    return switch (type) {
      case TABLE_REQUEST -> new TableRequest(input.getInt());
      case TABLE_UPDATE -> new TableUpdate(SlotTable.readFrom(input));
      case HOST_REQUEST ->
          new HostRequest(
              input.getLong(), SlotFields.readNode(input), input.getInt(), input.getLong());
      case HOST_RESPONSE ->
          new HostResponse(input.getLong(), input.getInt(), input.get() != 0, input.get() != 0);
      case REPLACE_REQUEST ->
          new ReplaceRequest(
              input.getLong(),
              input.getLong(),
              SlotFields.readNode(input),
              SlotFields.readAddress(input).getAddress());
      case REPLACE_RESPONSE ->
          new ReplaceResponse(input.getLong(), input.getLong(), RESULTS.get(input.get()));
      default ->
          type >= KeyMessageCodec.FIRST_TYPE
              ? KeyMessageCodec.readFields(type, input)
              : SiteMessageCodec.readFields(type, input);
    };
  }
}

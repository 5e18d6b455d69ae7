package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.auth.SivCipher;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One encrypted {@link SlotMessage}. Unlike the transport's datagrams it names no slot and has no
 * counter, because its receiver may be a supervisor, a fenced node or a node at an unknown address.
 *
 * @param principal the client whose key signs the datagram, in either direction, or {@link #NODES}
 */
public record SlotDatagram(int partition, int principal, SlotMessage message) {
  /** The principal of datagrams among nodes and supervisors, which the node key signs. */
  public static final int NODES = -1;

  /** The first byte, where the transport's envelope has its format version. */
  public static final byte FORMAT = 0x53;

  private static final int PARTITION_OFFSET = 1 + Long.BYTES;
  private static final int HEADER_BYTES = PARTITION_OFFSET + 2 * Short.BYTES;

  /** The header and the message's type, which selects the ID that the header must have. */
  private static final int CLEAR_BYTES = HEADER_BYTES + 1;

  private static final int MAX_BYTES =
      HEADER_BYTES
          + Math.max(1 + SlotTable.MAX_ENCODED_BYTES, SiteMessageCodec.MAX_BYTES)
          + SivCipher.TAG_BYTES;

  /** Returns the key of {@code principal}, for a process that holds the node key. */
  public static Key deriveKey(Key nodeKey, int principal) {
    return principal == NODES ? nodeKey : nodeKey.deriveClientKey(principal);
  }

  public byte[] encode(long clusterId, SlotCiphers ciphers) {
    ByteBuffer output = ByteBuffer.allocate(MAX_BYTES);
    output.order(ByteOrder.LITTLE_ENDIAN).put(FORMAT).putLong(clusterId);
    output.putChar((char) partition).putShort((short) principal);
    SlotMessageCodec.writeMessage(message, output);
    byte[] data = Arrays.copyOf(output.array(), output.position() + SivCipher.TAG_BYTES);
    ciphers.getCipher(principal).sealMessage(data, 0, CLEAR_BYTES, output.position());
    return data;
  }

  /** Returns whether the bytes have the type of a {@link SiteMessage}, unauthenticated. */
  public static boolean isSiteMessage(byte[] data, int offset, int length) {
    return length > HEADER_BYTES && data[offset + HEADER_BYTES] >= SiteMessageCodec.FIRST_TYPE;
  }

  /** Returns the partition that the bytes name, unauthenticated, or -1 for another format. */
  public static int findPartition(byte[] data, int offset, int length) {
    return length < HEADER_BYTES || data[offset] != FORMAT
        ? -1
        : ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).getChar(offset + PARTITION_OFFSET);
  }

  /**
   * Decrypts in place. Returns null unless the bytes are an authentic, well-formed datagram of the
   * cluster.
   */
  public static @Nullable SlotDatagram decode(
      long clusterId, SlotCiphers ciphers, byte[] data, int offset, int length) {
    int signedLength = length - SivCipher.TAG_BYTES;
    if (signedLength < CLEAR_BYTES || length > MAX_BYTES) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(data, offset, signedLength).order(ByteOrder.LITTLE_ENDIAN);
    if (input.get() != FORMAT || input.getLong() != clusterId) {
      return null;
    }
    int partition = input.getChar();
    int principal = input.getShort();
    boolean authentic =
        (principal == NODES || Principals.isValid(principal))
            && ciphers.getCipher(principal).openMessage(data, offset, CLEAR_BYTES, signedLength);
    SlotMessage message = authentic ? SlotMessageCodec.readMessage(input) : null;
    return message == null ? null : new SlotDatagram(partition, principal, message);
  }
}

package dev.orderpipe.protocol.slot;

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
 * @param principal the client whose key seals the datagram, in either direction, or {@link #NODES}
 * @param generation of that key
 * @param issue of that key
 */
public record SlotDatagram(
    int partition, int principal, int generation, int issue, SlotMessage message) {
  /** The principal of datagrams among nodes and supervisors, which the node key seals. */
  public static final int NODES = Principals.NODES;

  /** The first byte, where the transport's envelope has its format version. */
  public static final byte FORMAT = 0x53;

  private static final int PARTITION_OFFSET = 1 + Long.BYTES;
  private static final int KEY_ID_OFFSET = PARTITION_OFFSET + 2 * Short.BYTES;
  private static final int TYPE_OFFSET = KEY_ID_OFFSET + 2;

  /** The header includes the message's type, which selects the ID that the header must have. */
  private static final int HEADER_BYTES = TYPE_OFFSET + 1;

  /** Returns a datagram with the same key, for the opposite direction. */
  public SlotDatagram createAnswer(SlotMessage answer) {
    return new SlotDatagram(partition, principal, generation, issue, answer);
  }

  /** Returns null if this process has retired the key meanwhile. */
  public byte @Nullable [] encode(long clusterId, long siteId, SlotCiphers ciphers) {
    SivCipher cipher =
        ciphers.findGeneration(generation) == generation
            ? ciphers.findCipher(principal, generation, issue)
            : null;
    if (cipher == null) {
      return null;
    }
    int maxMessageBytes =
        message instanceof KeyMessage key
            ? KeyMessageCodec.getMaxBytes(key)
            : Math.max(1 + SlotTable.MAX_ENCODED_BYTES, SiteMessageCodec.MAX_BYTES);
    ByteBuffer output = ByteBuffer.allocate(TYPE_OFFSET + maxMessageBytes);
    output.order(ByteOrder.LITTLE_ENDIAN).put(FORMAT).putLong(0);
    output.putChar((char) partition).putShort((short) principal);
    SlotMessageCodec.writeMessage(message, output.put((byte) generation).put((byte) issue));
    output.putLong(1, namesCluster(output.get(TYPE_OFFSET)) ? clusterId : siteId);
    byte[] data = Arrays.copyOf(output.array(), output.position() + SivCipher.TAG_BYTES);
    cipher.sealMessage(data, 0, HEADER_BYTES, output.position());
    return data;
  }

  /** Returns the partition that the bytes name, unauthenticated, or -1 for another format. */
  public static int findPartition(byte[] data, int offset, int length) {
    return length < HEADER_BYTES || data[offset] != FORMAT
        ? -1
        : ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).getChar(offset + PARTITION_OFFSET);
  }

  /** Returns the unauthenticated key ID of bytes that have a {@link #findPartition partition}. */
  public static int getKeyId(byte[] data, int offset) {
    return Byte.toUnsignedInt(data[offset + KEY_ID_OFFSET]);
  }

  /**
   * Decrypts in place. Returns null unless the bytes are an authentic, well-formed datagram of the
   * site, or one that crosses between the cluster's sites.
   */
  public static @Nullable SlotDatagram decode(
      long clusterId, long siteId, SlotCiphers ciphers, byte[] data, int offset, int length) {
    int sealedLength = length - SivCipher.TAG_BYTES;
    if (sealedLength < HEADER_BYTES) {
      return null;
    }
    ByteBuffer input = ByteBuffer.wrap(data, offset, sealedLength).order(ByteOrder.LITTLE_ENDIAN);
    if (input.get() != FORMAT
        || input.getLong() != (namesCluster(data[offset + TYPE_OFFSET]) ? clusterId : siteId)) {
      return null;
    }
    int partition = input.getChar();
    int principal = input.getShort();
    int generation = ciphers.findGeneration(input.get());
    int issue = Byte.toUnsignedInt(input.get());
    SivCipher cipher =
        principal == NODES || Principals.isValid(principal)
            ? ciphers.findCipher(principal, generation, issue)
            : null;
    SlotMessage message =
        cipher != null && cipher.openMessage(data, offset, HEADER_BYTES, sealedLength)
            ? SlotMessageCodec.readMessage(input)
            : null;
    return message == null
        ? null
        : new SlotDatagram(partition, principal, generation, issue, message);
  }

  private static boolean namesCluster(byte type) {
    return type >= SiteMessageCodec.FIRST_TYPE;
  }
}

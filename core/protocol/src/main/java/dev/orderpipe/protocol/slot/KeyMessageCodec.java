package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.auth.KeyHandover;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.slot.KeyMessage.HandoverGrant;
import dev.orderpipe.protocol.slot.KeyMessage.HandoverRequest;
import dev.orderpipe.protocol.slot.KeyMessage.Offer;
import dev.orderpipe.protocol.slot.KeyMessage.Peers;
import dev.orderpipe.protocol.slot.KeyMessage.Revoked;
import dev.orderpipe.protocol.slot.KeyMessage.Status;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between a {@link KeyMessage} and its type byte and fields. */
final class KeyMessageCodec {
  /** A status with the largest table and 2,000 supervisors. */
  static final int MAX_BYTES = 48 << 10;

  static final byte FIRST_TYPE = 100;

  private static final byte OFFER = FIRST_TYPE;
  private static final byte STATUS = FIRST_TYPE + 1;
  private static final byte HANDOVER_REQUEST = FIRST_TYPE + 2;
  private static final byte HANDOVER_GRANT = FIRST_TYPE + 3;
  private static final byte REVOKED = FIRST_TYPE + 4;

  private KeyMessageCodec() {}

  /** Returns an upper bound of the encoded length. */
  static int getMaxBytes(KeyMessage message) {
    return message instanceof Status status && !status.peers().supervisors().isEmpty()
        ? MAX_BYTES
        : KeyTable.MAX_ENCODED_BYTES + 1024;
  }

  static void writeMessage(KeyMessage message, ByteBuffer output) {
    switch (message) {
      case Offer offer -> {
        output.put(OFFER).putLong(offer.nonce()).putInt(offer.generation());
        offer.table().writeTo(output);
        output.put(Flags.encode(offer.listsSupervisors()));
      }
      case Status status -> writeStatus(status, output.put(STATUS));
      case HandoverRequest handover -> handover.request().writeTo(output.put(HANDOVER_REQUEST));
      case HandoverGrant handover -> handover.grant().writeTo(output.put(HANDOVER_GRANT));
      case Revoked _ -> output.put(REVOKED);
    }
  }

  static @Nullable KeyMessage readFields(byte type, ByteBuffer input) {
    return switch (type) {
      case OFFER ->
          new Offer(input.getLong(), input.getInt(), KeyTable.readFrom(input), input.get() != 0);
      case STATUS -> readStatus(input);
      case HANDOVER_REQUEST -> new HandoverRequest(KeyHandover.Request.readFrom(input));
      case HANDOVER_GRANT -> new HandoverGrant(KeyHandover.Grant.readFrom(input));
      case REVOKED -> new Revoked();
      default -> null;
    };
  }

  private static void writeStatus(Status status, ByteBuffer output) {
    output.putLong(status.nonce()).putInt(status.newestGeneration()).putLong(status.fingerprint());
    output.put(Flags.encode(status.isStored())).putShort((short) status.outdatedPrincipal());
    status.table().writeTo(output);
    Peers peers = status.peers();
    writeAddresses(peers.nodes(), output.putLong(peers.siteId()).putInt(peers.slotTableVersion()));
    writeAddresses(peers.supervisors(), output);
    writeAddresses(peers.otherNodes(), output.putLong(peers.otherSiteId()));
  }

  private static Status readStatus(ByteBuffer input) {
    return new Status(
        input.getLong(),
        input.getInt(),
        input.getLong(),
        input.get() != 0,
        input.getShort(),
        KeyTable.readFrom(input),
        new Peers(
            input.getLong(),
            input.getInt(),
            readAddresses(input),
            readAddresses(input),
            input.getLong(),
            readAddresses(input)));
  }

  private static void writeAddresses(List<InetSocketAddress> addresses, ByteBuffer output) {
    output.putChar((char) addresses.size());
    for (InetSocketAddress address : addresses) {
      SlotFields.writeAddress(address, output);
    }
  }

  private static List<InetSocketAddress> readAddresses(ByteBuffer input) {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int count = input.getChar(); count > 0; count--) {
      addresses.add(SlotFields.readAddress(input));
    }
    return addresses;
  }
}

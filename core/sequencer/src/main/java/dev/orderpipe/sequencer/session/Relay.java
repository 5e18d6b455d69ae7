package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.control.RelayedDecoder;
import dev.orderpipe.protocol.control.RelayedEncoder;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import org.jspecify.annotations.Nullable;

/** Carries messages between the leader and a client that reaches it only through a follower. */
final class Relay {
  static final int HEADER_BYTES = RelayedEncoder.BLOCK_LENGTH;

  private final RelayedEncoder encoder = new RelayedEncoder();
  private final RelayedDecoder decoder = new RelayedDecoder();
  private final Transport transport;

  Relay(Transport transport) {
    this.transport = transport;
  }

  int getMaxMessageLength() {
    return transport.getMaxMessageLength() - HEADER_BYTES;
  }

  /** Sends a message to the client, through the route's relay if it has one. */
  void sendToClient(ClientRoute route, MessageType type, Buffer body, int offset, int length) {
    NodeId relay = route.getRelay();
    if (relay == null) {
      transport
          .getClientOutbox(route.getPrincipal(), route.getAddress())
          .append(type, body, offset, length);
    } else {
      sendToMember(relay, route, type, body, offset, length);
    }
  }

  /** Sends a message from or for the client of {@code route} to another sequencer. */
  void sendToMember(
      NodeId member, ClientRoute route, MessageType type, Buffer body, int offset, int length) {
    Outbox outbox = transport.getOutbox(member);
    encoder
        .wrap(outbox.getBuffer(), outbox.claim(MessageType.RELAYED, HEADER_BYTES + length))
        .innerType(type.getCode())
        .principal(route.getPrincipal())
        .keyIssue((short) route.getKeyIssue())
        .putAddress(Addresses.encode(route.getAddress()), 0, Addresses.LENGTH)
        .port(route.getAddress().getPort());
    outbox.getBuffer().putBytes(encoder.limit(), body, offset, length);
    if (type == MessageType.REQUESTS) {
      // A gateway shortens its messages for a path with a small MTU, so they must not be joined.
      outbox.flush();
    }
  }

  /** Decodes the header that {@code member} sent into {@code route}, and returns the inner type. */
  @Nullable MessageType decodeHeader(NodeId member, Buffer buffer, int offset, ClientRoute route) {
    decoder.wrap(buffer, offset, HEADER_BYTES, RelayedDecoder.SCHEMA_VERSION);
    int addressOffset = offset + RelayedDecoder.addressEncodingOffset();
    route.set(decoder.principal(), Addresses.decode(buffer, addressOffset, decoder.port()), member);
    route.setKeyIssue(decoder.keyIssue());
    return MessageType.fromCode(decoder.innerType());
  }
}

package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The sending half of a {@link Transport}. Buffers and streams are created on first use. */
final class Outboxes {
  private final DatagramSocket socket;
  private final Identity identity;
  private final PeerCiphers ciphers;
  private final GatewayRanges ranges;
  private final KeyChecks keyChecks;
  private final NodeDirectory directory;
  private final PacketSplitter splitter;
  private final AtomicLong sentDatagrams;
  private final AtomicLong sentBytes;

  /** By endpoint. All clients share the last builder. */
  private final @Nullable DatagramBuilder[] builders =
      new DatagramBuilder[Endpoints.FIRST_CLIENT + 1];

  private final @Nullable OutboundStream[] streams;
  private final @Nullable OutboundStream[] rangeStreams;
  private final @Nullable SelectingOutbox[] selectingOutboxes =
      new SelectingOutbox[builders.length];

  /** At a client its own range, and at a node that of the current client, if there is one. */
  private GatewayRanges.@Nullable Range range;

  private int selectedGatewayId;
  private int clientEndpoint;
  private @Nullable PacketCompressor compressor;
  private InetSocketAddress clientAddress;

  Outboxes(
      DatagramSocket socket,
      Identity identity,
      PeerCiphers ciphers,
      GatewayRanges ranges,
      KeyChecks keyChecks,
      Metrics metrics) {
    this.socket = socket;
    this.identity = identity;
    this.ciphers = ciphers;
    this.ranges = ranges;
    this.keyChecks = keyChecks;
    directory = identity.directory();
    splitter = new PacketSplitter(identity.settings());
    streams = new OutboundStream[identity.getPeerCount()];
    rangeStreams = new OutboundStream[identity.getPeerCount()];
    range = ranges.findOwnRange();
    selectedGatewayId = Endpoints.toPrincipal(identity.endpoint());
    clientAddress = socket.getLocalAddress();
    sentDatagrams = metrics.register("transport_sent_datagrams_total");
    sentBytes = metrics.register("transport_sent_bytes_total");
  }

  void selectGateway(int gatewayId) {
    selectedGatewayId = gatewayId;
  }

  Outbox getOutbox(int endpoint) {
    return findRange(endpoint) == null ? getBuilder(endpoint) : getSelectingOutbox(endpoint);
  }

  private GatewayRanges.@Nullable Range findRange(int peer) {
    return identity.isNode() && !Endpoints.isClient(peer) ? null : range;
  }

  private SelectingOutbox getSelectingOutbox(int endpoint) {
    SelectingOutbox outbox = selectingOutboxes[endpoint];
    if (outbox == null) {
      outbox = new SelectingOutbox(getBuilder(endpoint));
      selectingOutboxes[endpoint] = outbox;
    }
    return outbox.selectGateway(selectedGatewayId);
  }

  private DatagramBuilder getBuilder(int endpoint) {
    DatagramBuilder builder = builders[endpoint];
    if (builder == null) {
      builder = createBuilder(endpoint);
      builders[endpoint] = builder;
    }
    return builder;
  }

  Outbox getClientOutbox(int endpoint, InetSocketAddress address) {
    return getClientOutbox(endpoint, address, ranges.findRange(endpoint, address));
  }

  /** Addresses the sender of an authentic client datagram, under that datagram's key. */
  Outbox getSenderOutbox(EnvelopeDecoder envelope, InetSocketAddress address) {
    return getClientOutbox(envelope.source(), address, ranges.findRange(envelope));
  }

  private Outbox getClientOutbox(
      int endpoint, InetSocketAddress address, GatewayRanges.@Nullable Range newRange) {
    int destination = newRange == null ? endpoint : newRange.firstEndpoint();
    if (destination != clientEndpoint
        || getExtraCount(newRange) != getExtraCount(range)
        || !address.equals(clientAddress)) {
      flushBuilder(Endpoints.FIRST_CLIENT);
      clientEndpoint = destination;
      clientAddress = address;
      range = newRange;
    }
    selectGateway(Endpoints.toPrincipal(endpoint));
    return getOutbox(Endpoints.FIRST_CLIENT);
  }

  /** Sends a message in a datagram of its own, at once. */
  void sendAlone(int endpoint, MessageType type, Buffer body, int offset, int length) {
    Outbox builder = getBuilder(endpoint);
    builder.flush();
    builder.append(type, body, offset, length);
    builder.flush();
    socket.flush();
  }

  /** Sends in descending endpoint order, which puts replies and batches before reports. */
  void flush() {

    for (int node = keyChecks.pollUninformedNode();
        node >= 0;
        node = keyChecks.pollUninformedNode()) {
      getSelectingOutbox(node).appendSelector(0);
    }
    for (int endpoint = builders.length - 1; endpoint >= 0; endpoint--) {
      flushBuilder(endpoint);
    }
    socket.flush();
  }

  private void flushBuilder(int endpoint) {
    DatagramBuilder builder = builders[endpoint];
    if (builder != null) {
      builder.flush();
    }
  }

  private DatagramBuilder createBuilder(int endpoint) {
    int datagramBytes = identity.settings().datagramBytes();
    if (Endpoints.isClient(endpoint)) {
      return new DatagramBuilder(
          datagramBytes,
          datagramBytes,
          /* padsBursts= */ true,
          (packet, end) -> send(clientAddress, packet, seal(clientEndpoint, packet, end)));
    }
    ObjIntConsumer<Buffer> sink = createDatagramSink(endpoint);
    return new DatagramBuilder(
        identity.isNode() ? identity.settings().getPacketBytes() : datagramBytes,
        datagramBytes,
        /* padsBursts= */ !identity.isNode(),
        (packet, end) ->
            splitter.splitPacket(
                packet, seal(endpoint, packet, compressIfSplit(packet, end)), sink));
  }

  private ObjIntConsumer<Buffer> createDatagramSink(int endpoint) {
    if (Endpoints.isNode(endpoint)) {
      NodeId node = NodeId.ALL.get(endpoint);
      return (datagram, length) -> send(directory.getAddress(node), datagram, length);
    }
    Role role = Endpoints.toRole(endpoint);
    return (datagram, length) -> sendToGroup(role, datagram, length);
  }

  /** Returns the new end of the messages. */
  private int compressIfSplit(Buffer packet, int end) {
    TransportSettings settings = identity.settings();
    if (!settings.compressesBursts() || end + SivCipher.TAG_BYTES <= settings.datagramBytes()) {
      return end;
    }
    if (compressor == null) {
      compressor = new PacketCompressor();
    }
    return compressor.compressMessages(packet, end);
  }

  /**
   * Starts at the sender's own replica index, so each receiver is the first target of one replica.
   */
  private void sendToGroup(Role role, Buffer datagram, int length) {
    for (int i = 0; i < NodeId.GROUP_SIZE; i++) {
      NodeId member = NodeId.of(role, (identity.endpoint() + i) % NodeId.GROUP_SIZE);
      if (Endpoints.ofNode(member) != identity.endpoint()) {
        send(directory.getAddress(member), datagram, length);
      }
    }
  }

  private int seal(int endpoint, Buffer datagram, int length) {
    GatewayRanges.Range peerRange = findRange(endpoint);
    @Nullable OutboundStream[] table = peerRange == null ? streams : rangeStreams;
    OutboundStream stream = table[endpoint];
    if (stream == null) {
      stream = new OutboundStream(identity, endpoint);
      table[endpoint] = stream;
    }
    return stream.sealDatagram(datagram, length, ciphers, getExtraCount(peerRange));
  }

  private static int getExtraCount(GatewayRanges.@Nullable Range range) {
    return range == null ? 0 : range.extraCount();
  }

  private void send(InetSocketAddress target, Buffer datagram, int length) {
    socket.send(target, datagram.byteArray(), 0, length);
    sentDatagrams.incrementAndGet();
    sentBytes.addAndGet(length);
  }
}

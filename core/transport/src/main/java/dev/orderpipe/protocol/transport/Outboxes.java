package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The sending half of a {@link Transport}. Buffers and streams are created on first use. */
final class Outboxes {
  private final DatagramSocket socket;
  private final Identity identity;
  private final PeerTags tags;
  private final NodeDirectory directory;
  private final AtomicLong sentDatagrams;
  private final AtomicLong sentBytes;

  /** By endpoint. All clients share the last builder. */
  private final @Nullable DatagramBuilder[] builders =
      new DatagramBuilder[Endpoints.FIRST_CLIENT + 1];

  private final @Nullable OutboundStream[] streams;
  private int clientEndpoint;
  private InetSocketAddress clientAddress;

  Outboxes(
      DatagramSocket socket,
      Identity identity,
      PeerTags tags,
      NodeDirectory directory,
      Metrics metrics) {
    this.socket = socket;
    this.identity = identity;
    this.tags = tags;
    this.directory = directory;
    streams = new OutboundStream[identity.getPeerCount()];
    clientAddress = socket.getLocalAddress();
    sentDatagrams = metrics.register("transport_sent_datagrams_total");
    sentBytes = metrics.register("transport_sent_bytes_total");
  }

  Outbox getOutbox(int endpoint) {
    DatagramBuilder builder = builders[endpoint];
    if (builder == null) {
      builder = createBuilder(endpoint);
      builders[endpoint] = builder;
    }
    return builder;
  }

  Outbox getClientOutbox(int endpoint, InetSocketAddress address) {
    if (endpoint != clientEndpoint || !address.equals(clientAddress)) {
      flushBuilder(Endpoints.FIRST_CLIENT);
      clientEndpoint = endpoint;
      clientAddress = address;
    }
    return getOutbox(Endpoints.FIRST_CLIENT);
  }

  /** Sends in descending endpoint order, which puts replies and batches before reports. */
  void flush() {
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

  /** Repairs go to single nodes uncompressed, so that each of their datagrams is useful alone. */
  private DatagramBuilder createBuilder(int endpoint) {
    int datagramBytes = identity.settings().datagramBytes();
    boolean padsBursts = datagramBytes <= Limits.MAX_DATAGRAM_BYTES / 2;
    DatagramBuilder datagrams =
        new DatagramBuilder(datagramBytes, padsBursts, createSink(endpoint));
    if (!identity.settings().compressesBursts()
        || Endpoints.isNode(endpoint)
        || Endpoints.isClient(endpoint)) {
      return datagrams;
    }
    int blockBytes = identity.settings().getBlockBytes();
    return new DatagramBuilder(
        blockBytes, /* padsBursts= */ false, new BlockSplitter(blockBytes, datagrams));
  }

  private DatagramBuilder.Sink createSink(int endpoint) {
    if (Endpoints.isClient(endpoint)) {
      return (datagram, length, _) ->
          send(clientAddress, datagram, seal(clientEndpoint, datagram, length));
    }
    if (Endpoints.isNode(endpoint)) {
      NodeId node = NodeId.ALL.get(endpoint);
      return (datagram, length, _) ->
          send(directory.getAddress(node), datagram, seal(endpoint, datagram, length));
    }
    Role role = Endpoints.toRole(endpoint);
    return (datagram, length, _) -> sendToGroup(role, datagram, seal(endpoint, datagram, length));
  }

  /** Starts at the sender's own slot, so each receiver is the first target of one replica. */
  private void sendToGroup(Role role, Buffer datagram, int length) {
    for (int i = 0; i < NodeId.GROUP_SIZE; i++) {
      NodeId member = NodeId.of(role, (identity.endpoint() + i) % NodeId.GROUP_SIZE);
      if (Endpoints.ofNode(member) != identity.endpoint()) {
        send(directory.getAddress(member), datagram, length);
      }
    }
  }

  private int seal(int endpoint, Buffer datagram, int length) {
    OutboundStream stream = streams[endpoint];
    if (stream == null) {
      stream = new OutboundStream(identity, endpoint, tags.getTags(endpoint));
      streams[endpoint] = stream;
    }
    return stream.sealDatagram(datagram, length);
  }

  private void send(InetSocketAddress target, Buffer datagram, int length) {
    socket.send(target, datagram.byteArray(), 0, length);
    sentDatagrams.incrementAndGet();
    sentBytes.addAndGet(length);
  }
}

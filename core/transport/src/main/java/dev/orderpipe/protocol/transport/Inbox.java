package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.FrameDecoder;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The receiving half of a {@link Transport}. As a Sender it describes the current datagram. */
final class Inbox implements DatagramSocket.Receiver, Sender {
  /** Bounds one poll, so that a flood of datagrams cannot starve the timers. */
  private static final int MAX_DATAGRAMS_PER_POLL = 64;

  private final Buffer buffer = new Buffer(0);
  private final EnvelopeDecoder envelope = new EnvelopeDecoder();
  private final FrameDecoder frame = new FrameDecoder();
  private final PacketAssembler assembler;
  private final DatagramSocket socket;
  private final DatagramVerifier verifier;
  private final AddressChallenges challenges;
  private final GatewayRanges ranges;
  private final KeyChecks keyChecks;
  private final Identity identity;
  private final SlotChannel slotChannel;
  private final Clock clock;
  private final Rejections rejections;
  private MessageHandler handler = (_, _, _, _, _) -> {};
  private @Nullable PacketCompressor compressor;
  private InetSocketAddress sourceAddress;

  /** The endpoint of the client that the current message is from or for. */
  private int clientEndpoint;

  Inbox(
      Environment environment,
      DatagramSocket socket,
      Identity identity,
      DatagramVerifier verifier,
      AddressChallenges challenges,
      GatewayRanges ranges,
      SlotChannel slotChannel) {
    this.ranges = ranges;
    keyChecks = slotChannel.getKeyChecks();
    this.challenges = challenges;
    this.slotChannel = slotChannel;
    this.identity = identity;
    this.socket = socket;
    this.verifier = verifier;
    assembler = new PacketAssembler(identity);
    clock = environment.getClock();
    rejections = new Rejections(environment.getMetrics());
    sourceAddress = socket.getLocalAddress();
  }

  int poll(MessageHandler handler) {
    this.handler = handler;
    int datagramCount = socket.receive(this, MAX_DATAGRAMS_PER_POLL);
    verifier.getOverflows().setBacklog(datagramCount >= MAX_DATAGRAMS_PER_POLL);
    return datagramCount;
  }

  @Override
  public void onDatagram(InetSocketAddress source, byte[] data, int offset, int length) {
    sourceAddress = source;
    Rejection rejection =
        switch (length > 0 ? data[offset] : 0) {
          case SlotDatagram.FORMAT -> slotChannel.acceptDatagram(source, data, offset, length);
          case PacketSplitter.FORMAT -> acceptFragment(data, offset, length);
          default -> acceptPacket(data, offset, length);
        };
    if (rejection != null) {
      rejections.record(rejection, source);
    }
  }

  private @Nullable Rejection acceptFragment(byte[] data, int offset, int length) {
    buffer.wrap(data);
    Rejection rejection = assembler.decodeFragment(buffer, offset, length);
    if (rejection != null) {
      return rejection;
    }
    PartialPacket packet = assembler.addFragment(clock);
    return packet.isComplete() ? acceptPacket(packet.getBytes(), 0, packet.getLength()) : null;
  }

  private @Nullable Rejection acceptPacket(byte[] data, int offset, int length) {
    buffer.wrap(data);
    envelope.wrap(buffer, offset, EnvelopeDecoder.BLOCK_LENGTH, EnvelopeDecoder.SCHEMA_VERSION);
    Rejection rejection = identity.checkEnvelope(envelope, length);
    return rejection != null ? rejection : acceptMessages(offset + length - SivCipher.TAG_BYTES);
  }

  private @Nullable Rejection acceptMessages(int end) {
    Rejection rejection = verifier.authenticateDatagram(envelope, end);
    if (rejection == Rejection.FENCED) {
      exchangeSlotTable();
    } else if (rejection == Rejection.UNKNOWN_KEY) {
      keyChecks.onUnknownKey(envelope, sourceAddress);
    } else if (rejection == null) {
      rejection = identity.acceptVersion(envelope);
    }
    boolean isFromClient = Endpoints.isClient(envelope.source());
    if (rejection == null) {
      rejection =
          isFromClient && verifier.isReplay(envelope)
              ? Rejection.REPLAY
              : keyChecks.checkPacket(envelope, sourceAddress);
    }
    if (rejection != null) {
      return rejection;
    }
    return isFromClient ? acceptClientMessages(end) : deliverPacket(envelope.limit(), end);
  }

  /** Delivers only what comes from an address that the client has proved. */
  private @Nullable Rejection acceptClientMessages(int end) {
    int start = envelope.limit();
    ProvenAddresses addresses = verifier.getStreams(envelope.source()).getAddresses();
    if (challenges.isProof(buffer, start, end)) {
      // No challenge answers a proof, so an unstable address causes no loop.
      long serial = challenges.readSerial(buffer, start, sourceAddress);
      return serial != AddressChallenges.NO_PROOF
              && addresses.acceptProof(
                  envelope.bootId(), envelope.extraGatewayCount(), sourceAddress, serial)
          ? deliverPacket(start + AddressChallenges.PROOF_HEADER_BYTES, end)
          : Rejection.STALE_PROOF;
    }
    if (addresses.isProven(envelope.bootId(), envelope.extraGatewayCount(), sourceAddress)) {
      return deliverPacket(start, end);
    }
    challenges.sendChallenge(buffer, envelope, end, sourceAddress);
    return null;
  }

  private @Nullable Rejection deliverPacket(int start, int end) {
    Rejection rejection = verifier.recordDatagram(envelope, clock.getMonotonicNs());
    if (rejection == null) {
      exchangeSlotTable();
      if (Endpoints.isClient(envelope.source())) {
        ranges.recordDatagram(envelope, sourceAddress);
      }
      clientEndpoint = getFirstClientEndpoint();
      deliverMessages(buffer, start, end);
    }
    return rejection;
  }

  private void exchangeSlotTable() {
    if (envelope.slotTableVersion() != identity.directory().getVersion()) {
      slotChannel.exchangeTable(
          envelope.source(), envelope.slotTableVersion(), sourceAddress, clock.getMonotonicNs());
    }
  }

  /** Returns the end of the message, which exceeds {@code limit} if the message is truncated. */
  private int readFrame(Buffer messages, int position, int limit) {
    frame.wrap(messages, position, FrameDecoder.BLOCK_LENGTH, FrameDecoder.SCHEMA_VERSION);
    return frame.limit() + (frame.limit() > limit ? 0 : frame.bodyLength());
  }

  /** {@code messages} is the packet, or its decompressed content. */
  private void deliverMessages(Buffer messages, int position, int limit) {
    while (position < limit && messages.getByte(position) != DatagramBuilder.PADDING_TYPE) {
      position = readFrame(messages, position, limit);
      MessageType type = MessageType.fromCode(frame.messageType());
      if (position > limit) {
        rejections.record(Rejection.MALFORMED, sourceAddress);
      } else if (type == null || type == MessageType.ADDRESS_PROOF || !type.permitsSender(this)) {
        rejections.record(Rejection.FORBIDDEN_TYPE, sourceAddress);
      } else if (type == MessageType.GATEWAY_SELECTOR) {
        if (!selectGateway(messages)) {
          rejections.record(Rejection.FORBIDDEN_TYPE, sourceAddress);
          return;
        }
      } else if (identity.isNode()
          && envelope.extraGatewayCount() > 0
          && !keyChecks.admitClient(clientEndpoint, envelope, sourceAddress)) {
        rejections.record(Rejection.REVOKED_KEY, sourceAddress);
      } else if (type == MessageType.ADDRESS_CHALLENGE) {
        challenges.sendProof(envelope.source(), messages, frame.limit(), frame.bodyLength());
      } else if (type == MessageType.COMPRESSED && messages.equals(buffer)) {
        acceptCompressed(frame.limit(), frame.bodyLength());
      } else {
        handler.onMessage(this, type, messages, frame.limit(), frame.bodyLength());
      }
    }
  }

  private void acceptCompressed(int offset, int length) {
    if (compressor == null) {
      compressor = new PacketCompressor();
    }
    int expandedLength = compressor.decompressMessages(buffer, offset, length);
    if (expandedLength == BlockCodec.MALFORMED) {
      rejections.record(Rejection.MALFORMED, sourceAddress);
    }
    deliverMessages(compressor.getOutput(), 0, expandedLength);
  }

  /** Returns whether the current frame names a gateway whose key the tag includes. */
  private boolean selectGateway(Buffer messages) {
    if (frame.bodyLength() != SelectingOutbox.SELECTOR_BYTES) {
      return false;
    }
    clientEndpoint = Endpoints.FIRST_CLIENT + messages.getShort(frame.limit());
    int index = clientEndpoint - getFirstClientEndpoint();
    return index >= 0 && index <= envelope.extraGatewayCount();
  }

  private int getFirstClientEndpoint() {
    return identity.isNode() ? envelope.source() : envelope.destination();
  }

  int getRecipient() {
    return Endpoints.toPrincipal(clientEndpoint);
  }

  @Override
  public @Nullable NodeId getNode() {
    return Endpoints.isNode(envelope.source()) ? NodeId.ALL.get(envelope.source()) : null;
  }

  @Override
  public int getPrincipal() {
    return Endpoints.toPrincipal(identity.isNode() ? clientEndpoint : envelope.source());
  }

  @Override
  public InetSocketAddress getAddress() {
    return sourceAddress;
  }

  @Override
  public boolean hasNewerSlotTable() {
    return envelope.slotTableVersion() > identity.directory().getVersion();
  }

  @Override
  public long getBootId() {
    return envelope.bootId();
  }

  @Override
  public int getVersion() {
    return envelope.version();
  }
}

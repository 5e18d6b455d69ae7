package dev.orderpipe.node.fuzz;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.SivCipher;
import dev.orderpipe.protocol.control.CloseSessionEncoder;
import dev.orderpipe.protocol.control.OpenSessionEncoder;
import dev.orderpipe.protocol.control.ReplyNakEncoder;
import dev.orderpipe.protocol.control.RequestsEncoder;
import dev.orderpipe.protocol.control.SessionProbeEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.simulatedio.RawMessages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fuzz target of everything that a node decodes from clients. An operator or a gateway with a
 * valid key sends arbitrary messages, and a sender without a key arbitrary datagrams. No node may
 * stop, and another gateway's session must still work afterwards.
 */
public final class DatagramFuzzer {
  private static final int OTHER_GATEWAY = 2;
  private static final long[] NUMBERS = {
    0,
    1,
    2,
    3,
    -1,
    Limits.SESSION_WINDOW,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };

  private static final List<MessageType> CLIENT_TYPES =
      Stream.of(MessageType.values())
          .filter(type -> type.getOrigin() == MessageType.Origin.CLIENT)
          .toList();

  private final FuzzedCluster cluster = new FuzzedCluster();
  private final DatagramSocket socket = cluster.openSocket();
  private final RawClient otherGateway = new RawClient(cluster, OTHER_GATEWAY);
  private final Buffer body = new Buffer(Limits.MIN_DATAGRAM_BYTES);
  private final FuzzInput input;
  private final RawClient client;
  private long nextRequestNumber;

  private DatagramFuzzer(FuzzInput input) throws IOException {
    this.input = input;
    client = new RawClient(cluster, input.readChoice(OTHER_GATEWAY));
  }

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    new DatagramFuzzer(new FuzzInput(input)).sendAllInput();
  }

  private void sendAllInput() {
    while (input.hasRemaining()) {
      switch (input.readChoice(9)) {
        case 0 -> sendDatagram(readBytes(0));
        case 1 -> sendMessage(RawMessages.readTypeCode(input));
        case 2, 3, 4 -> sendMessage(input.readElement(CLIENT_TYPES).getCode());
        case 5 -> sendSlotDatagram();
        default -> sendMessage(MessageType.REQUESTS.getCode());
      }
      cluster.runFor(Duration.ofMillis(input.readChoice(4)));
    }
    otherGateway.assertRequestIsAnswered();
  }

  /** Sends arbitrary fields behind a valid header for partition 0, with a valid tag. */
  private void sendSlotDatagram() {
    int principal = input.readChoice(OTHER_GATEWAY);
    ByteBuffer header = ByteBuffer.wrap(body.byteArray()).order(ByteOrder.LITTLE_ENDIAN);
    header.put(SlotDatagram.FORMAT).putLong(FuzzedCluster.CLUSTER_ID).putShort((short) 0);
    int type = input.readChoice(16); // The second half are the messages about keys.
    header
        .putShort((short) principal)
        .putShort((short) 0)
        .put((byte) (type < 8 ? type : 92 + type));
    int length = header.position() + readBytes(header.position());
    new SivCipher(Primitives.createPortable(), cluster.deriveClientKey(principal), "slot datagram")
        .sealMessage(body.byteArray(), 0, header.position(), length);
    sendDatagram(length + SivCipher.TAG_BYTES);
  }

  private void sendDatagram(int length) {
    NodeId target = input.readElement(NodeId.ALL);
    socket.send(FuzzedCluster.getAddress(target), body.byteArray(), 0, length);
    socket.flush();
  }

  private void sendMessage(int typeCode) {
    MessageType type = MessageType.fromCode(typeCode);
    int length = type == null ? readBytes(0) : encodeMessage(type);
    if (input.readChoice(4) == 1) {
      body.putByte(input.readChoice(length + 1), (byte) input.readChoice(256));
      length = input.readChoice(4) == 1 ? input.readChoice(length + 2) : length;
    }
    for (NodeId target : NodeId.ALL) {
      client.sendMessage(target, typeCode, body, length);
    }
  }

  /** Returns the length. Messages that would end the client's session are mostly made invalid. */
  private int encodeMessage(MessageType type) {
    int id = (int) readNumberOr(client.getSessionId());
    long number = readNumberOr(client.getSessionNumber());
    return switch (type) {
      case SESSION_PROBE ->
          new SessionProbeEncoder()
              .wrap(body, 0)
              .sessionId(id)
              .nonce(readNumber())
              .receivedCounts(input.readChoice(NodeId.COUNT), (int) readNumber())
              .lostCounts(input.readChoice(NodeId.COUNT), (int) readNumber())
              .relay((byte) readNumber())
              .limit();
      case OPEN_SESSION ->
          new OpenSessionEncoder()
              .wrap(body, 0)
              .expectedSessionNumber(number + readNumber())
              .nonce(readNumber())
              .limit();
      case CLOSE_SESSION ->
          new CloseSessionEncoder()
              .wrap(body, 0)
              .sessionId(id)
              .sessionNumber(number + readNumber())
              .limit();
      case REQUESTS -> encodeRequests(id, number);
      case REPLY_NAK ->
          new ReplyNakEncoder()
              .wrap(body, 0)
              .sessionId(id)
              .sessionNumber(number)
              .firstRequestNumber(readNumber())
              .limit();
      default -> readBytes(0);
    };
  }

  private int encodeRequests(int sessionId, long sessionNumber) {
    int length =
        new RequestsEncoder()
            .wrap(body, 0)
            .sessionId(sessionId)
            .sessionNumber(sessionNumber)
            .firstRequestNumber(readNumberOr(nextRequestNumber))
            .oldestUnanswered(readNumberOr(0))
            .limit();
    for (int i = input.readChoice(8); i > 0; i--, nextRequestNumber++) {
      int bodyLength = readBytes(length + BatchLayout.RECORD_HEADER_BYTES);
      length += BatchLayout.putRecordHeader(body, length, readRecordCode(), bodyLength);
    }
    // Going back closes the gap that a discarded message has left.
    nextRequestNumber = input.readChoice(3) == 1 ? nextRequestNumber / 4 : nextRequestNumber;
    return length;
  }

  private int readRecordCode() {
    return input.readChoice(8) == 1
        ? input.readChoice(256)
        : input.readElement(List.of(RecordType.values())).getCode();
  }

  /** Copies some input bytes to {@code offset} of the body, and returns their number. */
  private int readBytes(int offset) {
    return input.readBytes(body.byteArray(), offset, 96);
  }

  private long readNumberOr(long usualValue) {
    return input.readChoice(8) == 1 ? readNumber() : usualValue;
  }

  private long readNumber() {
    return NUMBERS[input.readChoice(NUMBERS.length)];
  }
}

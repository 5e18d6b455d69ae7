package dev.orderpipe.simulator;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.simulatedio.SimulatedNetwork;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** Records the messages between nodes. A second transport per receiver decodes its datagrams. */
final class MessageRecorder implements SimulatedNetwork.Filter {
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  record Message(NodeId source, NodeId target, int typeCode, byte[] body) {}

  private record Decoder(NodeId target, Transport transport) {}

  private final CapturedDatagram datagram = new CapturedDatagram();
  private final Map<String, Decoder> decodersByProcess = new HashMap<>();
  private final Map<MessageType, List<Message>> messagesByType = new TreeMap<>();

  void addTarget(String processName, NodeId target, Function<DatagramSocket, Transport> factory) {
    decodersByProcess.put(processName, new Decoder(target, factory.apply(datagram)));
  }

  @Override
  public boolean acceptDatagram(String sourceName, String targetName, byte[] data) {
    Decoder decoder = decodersByProcess.get(targetName);
    if (decoder != null && decodersByProcess.containsKey(sourceName)) {
      datagram.data = data.clone();
      recordMessages(decoder);
    }
    return true;
  }

  /** Selects every type equally often, and the newest message of the type in half of the cases. */
  Message selectMessage(FuzzInput input) {
    List<Message> messages = input.readElement(List.copyOf(messagesByType.values()));
    return input.readChoice(2) == 0 ? messages.getLast() : input.readElement(messages);
  }

  private void recordMessages(Decoder decoder) {
    Transport transport = decoder.transport();
    transport.poll(
        (sender, type, buffer, offset, length) -> {
          NodeId source = Objects.requireNonNull(sender.getNode());
          byte[] body = Arrays.copyOfRange(buffer.byteArray(), offset, offset + length);
          messagesByType
              .computeIfAbsent(type, _ -> new ArrayList<>())
              .add(new Message(source, decoder.target(), type.getCode(), body));
        });
  }

  /** A socket that receives one given datagram per call, and sends nothing. */
  private static final class CapturedDatagram implements DatagramSocket {
    private final InetSocketAddress address = new InetSocketAddress(0);
    private byte[] data = {};

    @Override
    public InetSocketAddress getLocalAddress() {
      return address;
    }

    @Override
    public int receive(Receiver receiver, int limit) {
      receiver.onDatagram(address, data, 0, data.length);
      return 1;
    }

    @Override
    public void send(InetSocketAddress target, byte[] bytes, int offset, int length) {}

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}

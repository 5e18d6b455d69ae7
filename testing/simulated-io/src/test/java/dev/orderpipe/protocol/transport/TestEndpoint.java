package dev.orderpipe.protocol.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A transport whose datagrams a test moves by hand. */
final class TestEndpoint {
  record Message(String sender, MessageType type, String body) {}

  static final Key NODE_KEY = Key.generate(new SplittableRandom(1));
  static final TransportSettings SETTINGS =
      new TransportSettings(
          42,
          0,
          IntStream.range(0, NodeId.COUNT).mapToObj(TestEndpoint::createAddress).toList(),
          1472);

  final RecordingSocket socket;
  final Transport transport;
  private final Metrics metrics;

  TestEndpoint(Simulation simulation, TransportSettings settings, NodeId node, Key key) {
    this(startProcess(simulation, node.toString()), settings, node, key);
  }

  private TestEndpoint(Environment environment, TransportSettings settings, NodeId node, Key key) {
    metrics = environment.getMetrics();
    socket = new RecordingSocket(createAddress(node.index()));
    transport = Transport.forNode(environment, socket, settings, node, key);
  }

  TestEndpoint(Environment environment, NodeId node) {
    this(environment, SETTINGS, node, NODE_KEY);
  }

  TestEndpoint(Simulation simulation, NodeId node) {
    this(simulation, SETTINGS, node, NODE_KEY);
  }

  TestEndpoint(Simulation simulation, int principal, Key... keys) {
    Environment environment = startProcess(simulation, "client");
    metrics = environment.getMetrics();
    socket = new RecordingSocket(createAddress(NodeId.COUNT + principal));
    transport = Transport.forClients(environment, socket, SETTINGS, principal, List.of(keys));
  }

  static InetSocketAddress createAddress(int index) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 9000 + index);
  }

  static void appendText(Outbox outbox, MessageType type, String body) {
    outbox.append(type, new Buffer(body.getBytes(US_ASCII)), 0, body.length());
  }

  byte[] createDatagram(NodeId target, MessageType type) {
    appendText(transport.getOutbox(target), type, "body");
    return flushDatagrams().getLast();
  }

  /** Answers the challenge of {@code node}, which then delivers this client's messages. */
  TestEndpoint proveAddress(TestEndpoint node) {
    node.receive(createDatagram(node.transport.getNode(), MessageType.SESSION_PROBE));
    receive(node.flushDatagrams());
    node.receive(flushDatagrams());
    return this;
  }

  List<byte[]> flushDatagrams() {
    transport.flush();
    List<byte[]> datagrams = List.copyOf(socket.sentDatagrams);
    socket.sentDatagrams.clear();
    return datagrams;
  }

  List<Message> receive(byte[] datagram) {
    return receive(List.of(datagram));
  }

  List<Message> receive(List<byte[]> datagrams) {
    List<Message> messages = new ArrayList<>();
    socket.waitingDatagrams.addAll(datagrams);
    transport.poll(
        (sender, type, buffer, offset, length) -> {
          String name =
              sender.getNode() == null
                  ? "client-" + sender.getPrincipal()
                  : sender.getNode().toString();
          messages.add(
              new Message(name, type, new String(buffer.byteArray(), offset, length, US_ASCII)));
        });
    return messages;
  }

  long getRejectionCount(Rejection rejection) {
    return metrics.register(rejection.getMetricName()).get();
  }

  /** A process completes its workers' jobs only while it has an agent. */
  private static Environment startProcess(Simulation simulation, String name) {
    SimulatedProcess process = simulation.createProcess(name);
    process.start(
        new Agent() {
          @Override
          public int doWork(long nowNs) {
            return 0;
          }

          @Override
          public long getNextDeadlineNs() {
            return Long.MAX_VALUE;
          }
        });
    return process;
  }
}

package dev.orderpipe.simulator;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.simulatedio.RawMessages;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.MessageRecorder.Message;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import dev.orderpipe.workload.check.PromiseViolationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The fuzz target of the messages between nodes. It records those of a cluster under load and
 * faults, and sends them again with valid tags. Every promise must hold although they are delayed,
 * duplicated and truncated, and although nodes receive arbitrary bulk requests.
 *
 * <p>Half of the inputs also forge values, types and senders. Nodes trust each other, so those may
 * break a promise or an invariant, but must cause no other exception and no endless loop.
 */
public final class NodeMessageFuzzer {
  private static final int MAX_STEPS = 400;
  private static final int MAX_BULK_REQUEST_BYTES = 64;
  private static final Duration INITIAL_RECORDING_TIME = Duration.ofMillis(100);
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          -1L,
          1L << 15,
          (1L << 31) - 1,
          1L << 31,
          1L << 40,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private final MessageRecorder recorder = new MessageRecorder();
  private final List<Transport> transportsByNode = new ArrayList<>();
  private final FuzzInput input;
  private final boolean forgesMessages;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedProcess process;

  private NodeMessageFuzzer(FuzzInput input, boolean forgesMessages, SimulatedCluster cluster) {
    this.input = input;
    this.forgesMessages = forgesMessages;
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    process = simulation.createProcess("fuzzer");
    for (NodeId id : NodeId.ALL) {
      recorder.addTarget(getNode(id).getName(), id, socket -> createTransport(id, socket));
      transportsByNode.add(createTransport(id, openSocket()));
    }
  }

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] bytes) throws IOException {
    FuzzInput input = new FuzzInput(bytes);
    boolean forgesMessages = input.readChoice(2) == 1;
    Scenario scenario =
        new OverlappingFaultsScenario(
            cluster -> new NodeMessageFuzzer(input, forgesMessages, cluster).runSteps());
    try {
      new SeedRun(input.readChoice(Integer.MAX_VALUE)).execute(scenario);
    } catch (RuntimeException e) {
      if (!forgesMessages || !isDetectedViolation(e)) {
        throw e;
      }
    }
  }

  private static boolean isDetectedViolation(RuntimeException failure) {
    return failure instanceof CheckFailure
        || failure instanceof PromiseViolationException
        || failure.toString().contains("invariant violated");
  }

  private void runSteps() {
    simulation.getNetwork().setFilter(recorder);
    simulation.runFor(INITIAL_RECORDING_TIME);
    for (int step = 0; step < MAX_STEPS && input.hasRemaining(); step++) {
      switch (input.readChoice(32)) {
        case 1 -> injectFault(getNode(input.readElement(NodeId.ALL)));
        case 2, 3 -> sendBulkRequest();
        default -> sendMessage(alterMessage(recorder.selectMessage(input)));
      }
      simulation.runFor(Duration.ofMillis(input.readChoice(8)));
    }
    simulation.getNetwork().setFilter((_, _, _) -> true);
    simulation.getNetwork().heal();
  }

  /** Faults make the nodes send, and expect, the messages of repair, view change and recovery. */
  private void injectFault(SimulatedNode node) {
    simulation.getNetwork().heal();
    switch (input.readChoice(4)) {
      case 0 -> node.crash();
      case 1 -> node.losePower();
      case 2 -> simulation.getNetwork().isolate(node.getName());
      default -> simulation.getNetwork().setInboundLoss(node.getName(), 0.5);
    }
    node.startIfDown();
  }

  private Message alterMessage(Message original) {
    NodeId source = original.source();
    NodeId target = original.target();
    int typeCode = original.typeCode();
    byte[] body = original.body();
    switch (input.readChoice(forgesMessages ? 8 : 2)) {
      case 0 -> {}
      case 1 -> body = Arrays.copyOf(body, input.readChoice(body.length + 1));
      case 2 -> source = input.readElement(NodeId.ALL);
      case 3 -> target = input.readElement(NodeId.ALL);
      case 4 -> typeCode = RawMessages.readTypeCode(input);
      default -> body = overwriteNumber(body);
    }
    return new Message(source, target, typeCode, body);
  }

  private byte[] overwriteNumber(byte[] original) {
    byte[] body = original.clone();
    long number = input.readChoice(2) == 0 ? input.readElement(NUMBERS) : input.readChoice(256);
    int offset = input.readChoice(body.length + 1);
    int width = Math.min(1 << input.readChoice(4), body.length - offset);
    for (int i = 0; i < width; i++) {
      body[offset + i] = (byte) (number >>> (i * Byte.SIZE));
    }
    return body;
  }

  private void sendMessage(Message message) {
    Transport transport = transportsByNode.get(message.source().index());
    byte[] body = message.body();
    RawMessages.appendMessage(
        transport.getOutbox(message.target()), message.typeCode(), new Buffer(body), body.length);
    transport.flush();
  }

  private void sendBulkRequest() {
    byte[] request = new byte[input.readChoice(MAX_BULK_REQUEST_BYTES + 1)];
    input.readBytes(request, 0, request.length + 1);
    Transport transport = input.readElement(transportsByNode);
    try {
      transport.getBulkTransport().exchange(input.readElement(NodeId.ALL), request);
    } catch (IOException _) {
      // This is how a node rejects an invalid request.
    }
  }

  private SimulatedNode getNode(NodeId id) {
    return cluster.getGroup(0, id.role()).get(id.replicaIndex());
  }

  private Transport createTransport(NodeId id, DatagramSocket socket) {
    return Transport.forNode(
        process, socket, cluster.getConfig().getTransportSettings(0), id, cluster.getNodeKey());
  }

  private DatagramSocket openSocket() {
    try {
      return process.getNetwork().openDatagramSocket(new InetSocketAddress(0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

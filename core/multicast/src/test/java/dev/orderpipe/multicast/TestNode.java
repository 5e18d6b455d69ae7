package dev.orderpipe.multicast;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A simulated replica that records the batches of its input link and forwards their payloads. */
final class TestNode implements Agent {
  static final long EPOCH = 1;

  final SimulatedProcess process;
  final Transport transport;
  final LinkReceiver receiver;
  final LinkSender sender;

  /** By batch index, from 0. */
  final List<Long> inputDigests = new ArrayList<>(List.of(0L));

  final List<Long> outputDigests = new ArrayList<>(List.of(0L));

  private final ReceivedBatch batch = new ReceivedBatch();
  private final boolean isForwarding;
  private boolean isConsuming = true;
  private long commitIndex;

  TestNode(Simulation simulation, SimulatedPartition partition, NodeId id, LinkSettings settings) {
    process = simulation.createProcess(id.toString());
    transport = partition.openNodeTransport(process, id);
    isForwarding = id.role() != Role.REPLY;
    receiver = new LinkReceiver(process, transport, id.role().getUpstream(), settings);
    receiver.reset(EPOCH, 0, 0);
    sender =
        new LinkSender(
            process, transport, isForwarding ? id.role().getDownstream() : id.role(), settings);
    if (isForwarding) {
      sender.reset(EPOCH, 0, 0);
    }
    process.start(this);
  }

  /** Publishes a batch whose payload depends only on its index and {@code variant}. */
  void publishBatch(int variant) {
    SplittableRandom random = new SplittableRandom(outputDigests.size());
    publishBatch(variant, random.nextInt(1, Limits.getMaxPayloadBytes(1472) + 1));
  }

  void publishBatch(int variant, int length) {
    Buffer payload = new Buffer(length);
    payload.putByte(0, (byte) variant);
    publishPayload(0, payload, 0, payload.capacity());
    process.wakeUp();
  }

  static long getLogDigest(long index) {
    return -index;
  }

  void resetOutput(long epoch, List<Long> digests) {
    outputDigests.clear();
    outputDigests.addAll(digests);
    sender.reset(epoch, digests.size() - 1L, digests.getLast());
    process.wakeUp();
  }

  void resetInput(long epoch, List<Long> digests) {
    inputDigests.clear();
    inputDigests.addAll(digests);
    receiver.reset(epoch, digests.size() - 1L, digests.getLast());
    process.wakeUp();
  }

  void setConsuming(boolean isConsuming) {
    this.isConsuming = isConsuming;
    process.wakeUp();
  }

  void announceCommitIndex(long index) {
    commitIndex = index;
    process.wakeUp();
  }

  long getMetric(String name) {
    return process.getMetrics().getValues().get(name);
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = transport.poll(this::dispatchMessage);
    while (isConsuming && receiver.readBatch(inputDigests.size(), batch)) {
      inputDigests.add(batch.getDigest());
      if (isForwarding) {
        publishPayload(
            batch.getDigest(),
            batch.getBuffer(),
            batch.getPayloadOffset(),
            batch.getPayloadLength());
      }
      receiver.consumeThrough(batch.getIndex());
    }
    sender.setUpstreamMarks(receiver);
    receiver.expectIndex(commitIndex, nowNs);
    workCount += receiver.doWork(nowNs) + sender.doWork(nowNs);
    transport.flush();
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(receiver.getNextDeadlineNs(), sender.getNextDeadlineNs());
  }

  private void dispatchMessage(
      Sender source, MessageType type, Buffer buffer, int offset, int length) {
    receiver.onMessage(source, type, buffer, offset, length);
    sender.onMessage(source, type, buffer, offset, length);
  }

  private void publishPayload(long inputDigest, Buffer payload, int offset, int length) {
    long index = outputDigests.size();
    long digest =
        BatchDigest.chain(outputDigests.getLast(), index, inputDigest, 0, payload, offset, length);
    outputDigests.add(digest);
    sender.publish(
        index,
        new BatchOrigin().set(getLogDigest(index), /* commitIndex= */ 0, 0),
        inputDigest,
        0,
        digest,
        payload,
        offset,
        length);
  }
}

package dev.orderpipe.multicast;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.multicast.codec.NakDecoder;
import dev.orderpipe.multicast.codec.RepairEndEncoder;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** Answers NAKs from the ring, within each receiver's budget. */
final class Retransmitter {
  private final RepairEndEncoder repairEnd = new RepairEndEncoder();
  private final RepairBudget[] budgets = new RepairBudget[NodeId.GROUP_SIZE];
  private final Clock clock;
  private final Transport transport;
  private final BatchWindow ring;
  private final AtomicLong retransmittedBatches;
  private final AtomicLong throttledNaks;
  private long minBytesPerSecond;

  Retransmitter(
      Environment environment, Transport transport, BatchWindow ring, long bytesPerSecond) {
    clock = environment.getClock();
    this.transport = transport;
    this.ring = ring;
    Arrays.setAll(budgets, _ -> new RepairBudget(bytesPerSecond));
    retransmittedBatches = environment.getMetrics().register("link_retransmitted_batches_total");
    throttledNaks = environment.getMetrics().register("link_throttled_naks_total");
  }

  void setBudget(int replicaIndex, long bytesPerSecond) {
    budgets[replicaIndex].setBytesPerSecond(bytesPerSecond);
  }

  void raiseMinBudget(long bytesPerSecond) {
    minBytesPerSecond = Math.max(minBytesPerSecond, bytesPerSecond);
  }

  void answerNak(NodeId receiver, NakDecoder nak) {
    Outbox outbox = transport.getOutbox(receiver);
    RepairBudget budget = budgets[receiver.replicaIndex()];
    budget.refill(minBytesPerSecond, clock.getMonotonicNs());
    int batchCount = appendBatches(nak, budget, outbox);
    if (batchCount > 0) {
      int offset = outbox.claim(MessageType.REPAIR_END, RepairEndEncoder.BLOCK_LENGTH);
      repairEnd.wrap(outbox.getBuffer(), offset).firstIndex(nak.firstIndex());
      retransmittedBatches.addAndGet(batchCount);
    }
  }

  private int appendBatches(NakDecoder nak, RepairBudget budget, Outbox outbox) {
    int batchCount = 0;
    for (int bit = 0; bit < NakDecoder.missingLength() * Long.SIZE; bit++) {
      long index = nak.firstIndex() + bit;
      if ((nak.missing(bit / Long.SIZE) & (1L << bit)) == 0 || !ring.contains(index)) {
        continue;
      }
      int length = ring.getLength(index);
      if (!budget.trySpend(length)) {
        throttledNaks.incrementAndGet();
        break;
      }
      outbox.avoidFragmentation(length);
      outbox.append(MessageType.BATCH, ring.getBuffer(index), ring.getOffset(index), length);
      batchCount++;
    }
    return batchCount;
  }
}

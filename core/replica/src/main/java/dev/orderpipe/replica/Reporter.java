package dev.orderpipe.replica;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.DiskSpaceMonitor;
import dev.orderpipe.multicast.LinkReceiver;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplicaReportEncoder;
import dev.orderpipe.protocol.control.ReplicaState;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.snapshot.CheckpointId;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Sends this replica's progress, digests, checkpoint and loss counts to all sequencers. */
final class Reporter {
  private static final long BUSY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long CATCH_UP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long IDLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The leader paces its rounds by the reply stage's reports. */
  private static final long BUSY_REPLY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Applies to fewer new batches, whose reports would take as many datagrams as the stream. */
  private static final long SLOW_STREAM_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Applies on a saturated machine, where the report then leaves with the next round. */
  private static final long SATURATED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(35);

  private static final int MIN_BUSY_BATCH_COUNT = 4;

  /** A quarter of the sequencer's flow window, which only reports reopen. */
  private static final long MAX_UNREPORTED_BYTES = 512 << 10;

  private static final int MAX_UNREPORTED_BATCHES = 512;

  /** The window counts logged bytes, of which a later stage receives as little as a twentieth. */
  private static final int MAX_UNREPORTED_RECORDS = 4096;

  private static final int LINK_CAPACITY_DIVISOR = 16;

  private final ReplicaReportEncoder report = new ReplicaReportEncoder();
  private final Clock clock;
  private final Transport transport;
  private final BatchHistory history;
  private final DiskSpaceMonitor diskSpace;
  private final LinkReceiver link;
  private final LongSupplier tableCapacity;
  private final long busyIntervalNs;
  private final long maxUnreportedBytes;
  private final int maxUnreportedBatches;
  private int epoch;
  private int stateNonce;
  private ReplicaState state = ReplicaState.LOADING;
  private CheckpointId checkpoint = CheckpointId.INITIAL;
  private boolean filesVerified;
  private boolean changed = true;
  private long reportedIndex;
  private long reportedBytes;
  private long reportedSequence;
  private long lastReportNs;
  private long idleDelayNs;

  Reporter(
      ReplicaContext context, LinkReceiver link, BatchHistory history, DiskSpaceMonitor diskSpace) {
    LinkSettings capacity = context.settings().link();
    maxUnreportedBytes =
        Math.clamp(capacity.ringBytes() / LINK_CAPACITY_DIVISOR, 1, MAX_UNREPORTED_BYTES);
    maxUnreportedBatches =
        Math.clamp(capacity.maxBatches() / LINK_CAPACITY_DIVISOR, 1, MAX_UNREPORTED_BATCHES);
    clock = context.environment().getClock();
    transport = context.transport();
    busyIntervalNs =
        context.self().role() == Role.REPLY ? BUSY_REPLY_INTERVAL_NS : BUSY_INTERVAL_NS;
    tableCapacity = context.settings().tableCapacity();
    this.link = link;
    this.history = history;
    this.diskSpace = diskSpace;
  }

  /** Sets the fields whose change is reported without delay. */
  void setCondition(int epoch, int stateNonce, ReplicaState state, CheckpointId checkpoint) {
    changed |=
        epoch != this.epoch
            || stateNonce != this.stateNonce
            || state != this.state
            || checkpoint.index() != this.checkpoint.index();
    this.epoch = epoch;
    this.stateNonce = stateNonce;
    this.state = state;
    this.checkpoint = checkpoint;
  }

  void setFilesVerified(boolean filesVerified) {
    this.filesVerified = filesVerified;
  }

  /** Returns the number of reports sent. */
  int sendReportIfDue(long nowNs) {
    if (nowNs - lastReportNs < getIntervalNs()) {
      return 0;
    }
    diskSpace.pollFreeSpace(nowNs);
    changed = false;
    reportedIndex = history.getLastIndex();
    reportedBytes = link.getConsumedBytes();
    reportedSequence = history.getSequence(reportedIndex);
    lastReportNs = nowNs;
    idleDelayNs = clock.getAlignedDelayNs(IDLE_INTERVAL_NS);
    sendReport();
    return 1;
  }

  long getNextDeadlineNs() {
    return lastReportNs + getIntervalNs();
  }

  private long getIntervalNs() {
    long batchCount = history.getLastIndex() - reportedIndex;
    if (changed
        || batchCount >= maxUnreportedBatches
        || history.getSequence(history.getLastIndex()) - reportedSequence >= MAX_UNREPORTED_RECORDS
        || link.getConsumedBytes() - reportedBytes >= maxUnreportedBytes) {
      return 0;
    }
    if (batchCount == 0) {
      return idleDelayNs;
    }
    if (state != ReplicaState.LIVE) {
      return CATCH_UP_INTERVAL_NS;
    }
    if (transport.getWakeUpFilter().isEnabled()) {
      return SATURATED_INTERVAL_NS;
    }
    return batchCount < MIN_BUSY_BATCH_COUNT ? SLOW_STREAM_INTERVAL_NS : busyIntervalNs;
  }

  private void sendReport() {
    Outbox outbox = transport.getGroupOutbox(Role.SEQUENCER);
    int offset = outbox.claim(MessageType.REPLICA_REPORT, ReplicaReportEncoder.BLOCK_LENGTH);
    report
        .wrap(outbox.getBuffer(), offset)
        .epoch(epoch)
        .stateNonce(stateNonce)
        .state(state)
        .lowDisk(Flags.encode(diskSpace.isLow()))
        .tableCapacity(Math.max(1, tableCapacity.getAsLong()))
        .filesVerified(Flags.encode(filesVerified))
        .maxVersion((short) transport.getActiveVersion().getSupported().max())
        .appliedIndex(reportedIndex)
        .checkpointIndex(checkpoint.index())
        .checkpointInputDigest(checkpoint.inputDigest())
        .checkpointOutputDigest(checkpoint.outputDigest());
    for (int sample = 0; sample < BatchHistory.SAMPLE_COUNT; sample++) {
      long index = history.getSampleIndex(sample);
      report
          .sampleIndexes(sample, index)
          .sampleInputDigests(sample, history.getInputDigest(index))
          .sampleOutputDigests(sample, history.getOutputDigest(index));
    }
    for (int i = 0; i < NodeId.COUNT; i++) {
      NodeId node = NodeId.ALL.get(i);
      report
          .receivedCounts(i, (int) transport.getReceivedCount(node))
          .lostCounts(i, (int) transport.getLostCount(node));
    }
  }
}

package dev.orderpipe.stages.order;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.PrefetchDoneEncoder;
import dev.orderpipe.protocol.control.PrefetchRequestsDecoder;
import dev.orderpipe.protocol.control.ReadOverrunEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Prefetcher;
import dev.orderpipe.storage.block.ReadMode;
import dev.orderpipe.storage.index.LookupBatch;
import dev.orderpipe.storage.index.RequestIndex;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.IntArrayList;

/**
 * Tells the sequencers which sessions exceed their {@link ReadBudgets budget}, and does the index
 * reads of those sessions' requests before the leader stamps them.
 */
final class RequestPrefetcher implements Prefetcher {
  /** Further messages are dropped, and the leader stamps their requests after a timeout. */
  private static final int MAX_QUEUED_BYTES = 128 << 10;

  private static final int MAX_HINTS_PER_MESSAGE = Limits.MAX_PREFETCH_RECORD_BYTES / Long.BYTES;

  private final PrefetchRequestsDecoder header = new PrefetchRequestsDecoder();
  private final PrefetchDoneEncoder done = new PrefetchDoneEncoder();
  private final ReadOverrunEncoder overrun = new ReadOverrunEncoder();

  // By session ID.
  private final long[] sessionNumbers = new long[Sessions.COUNT];
  private final long[] costsNs = new long[Sessions.COUNT];
  private final int[] requestCounts = new int[Sessions.COUNT];
  private final long[] endNumbers = new long[Sessions.COUNT];

  private final IntArrayList sessionIds = new IntArrayList();
  private final BatchReader batch = new BatchReader();

  /** Collects the messages that arrive during the reads for {@link #plan}, one run each. */
  private final BatchWriter queue = new BatchWriter(MAX_QUEUED_BYTES);

  private final BatchPlan plan = new BatchPlan();
  private final LookupBatch lookups = new LookupBatch(this::onReadStarted);
  private final OrderStageState state;
  private final IdentityRules rules;
  private final RequestIndex index;
  private final ReadBudgets budgets;
  private final Transport transport;
  private final NodeId replyReplica;
  private final AtomicLong prefetchedCount;
  private NodeId leader = NodeId.of(Role.SEQUENCER, 0);
  private boolean hasPlan;

  RequestPrefetcher(
      OrderStageState state,
      IdentityRules rules,
      RequestIndex index,
      ReadBudgets budgets,
      Transport transport,
      int replicaIndex,
      Metrics metrics) {
    prefetchedCount = metrics.register("order_prefetched_requests_total");
    this.state = state;
    this.rules = rules;
    this.index = index;
    this.budgets = budgets;
    this.transport = transport;
    replyReplica = NodeId.of(Role.REPLY, replicaIndex);
    queue.beginBatch(0, 0);
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    int recordBytes = length - PrefetchRequestsDecoder.BLOCK_LENGTH;
    if (type != MessageType.PREFETCH_REQUESTS
        || recordBytes <= 0
        || recordBytes > Limits.MAX_PREFETCH_RECORD_BYTES
        || queue.getLength() + BatchLayout.RUN_HEADER_BYTES + recordBytes > MAX_QUEUED_BYTES) {
      return;
    }
    header.wrap(
        buffer,
        offset,
        PrefetchRequestsDecoder.BLOCK_LENGTH,
        PrefetchRequestsDecoder.SCHEMA_VERSION);
    int recordCount = BatchLayout.countRecords(buffer, header.limit(), recordBytes);
    if (recordCount > 0
        && header.sessionId() != Sessions.SEQUENCER
        && header.sessionId() < Sessions.COUNT) {
      queue.beginRun(header.sessionId(), header.firstRequestNumber(), 0);
      queue.appendRecords(recordCount, buffer, header.limit(), recordBytes);
      sessionNumbers[header.sessionId()] = header.sessionNumber();
      leader = Objects.requireNonNull(sender.getNode());
    }
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = 0;
    for (int sessionId; (sessionId = budgets.pollOverrunSession()) >= 0; workCount++) {
      reportOverrun(sessionId);
    }
    if (!hasPlan && queue.getLength() > BatchLayout.HEADER_BYTES) {
      planQueuedRequests();
    }
    if (hasPlan && index.resolveUnstamped(lookups)) {
      for (int first = 0; first < lookups.getOldEntryCount(); first += MAX_HINTS_PER_MESSAGE) {
        sendDecisionPrefetch(
            first, Math.min(MAX_HINTS_PER_MESSAGE, lookups.getOldEntryCount() - first));
      }
      for (int i = 0; i < sessionIds.size(); i++) {
        sendDone(sessionIds.getInt(i));
      }
      hasPlan = false;
      workCount++;
    }
    return workCount;
  }

  private void planQueuedRequests() {
    hasPlan = true;
    sessionIds.clear();
    plan.build(batch.wrap(queue.getBuffer(), 0, queue.getLength()), state.getHashKey());
    rules.collectKeys(plan, lookups);
    while (batch.next()) {
      if (requestCounts[batch.getSessionId()]++ == 0) {
        sessionIds.addInt(batch.getSessionId());
      }
      endNumbers[batch.getSessionId()] = batch.getRequestNumber() + 1;
    }
    queue.beginBatch(0, 0);
  }

  private void onReadStarted(int sessionId, ReadMode mode) {
    budgets.recordRead(sessionId, mode);
    costsNs[sessionId] += ReadBudgets.getReadIntervalNs(mode);
  }

  private void reportOverrun(int sessionId) {
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      Outbox outbox = transport.getOutbox(NodeId.of(Role.SEQUENCER, replicaIndex));
      overrun
          .wrap(
              outbox.getBuffer(),
              outbox.claim(MessageType.READ_OVERRUN, ReadOverrunEncoder.BLOCK_LENGTH))
          .sessionId(sessionId);
    }
  }

  /** The reply replica reads the decisions while the requests are stamped and committed. */
  private void sendDecisionPrefetch(int first, int count) {
    Outbox outbox = transport.getOutbox(replyReplica);
    int offset = outbox.claim(MessageType.PREFETCH_DECISIONS, count * Long.BYTES);
    for (int i = 0; i < count; i++) {
      outbox
          .getBuffer()
          .putLong(offset + i * Long.BYTES, lookups.getOldEntry(first + i).getSequence());
    }
  }

  private void sendDone(int sessionId) {
    int requestCount = requestCounts[sessionId];
    prefetchedCount.addAndGet(requestCount);
    Outbox outbox = transport.getOutbox(leader);
    done.wrap(
            outbox.getBuffer(),
            outbox.claim(MessageType.PREFETCH_DONE, PrefetchDoneEncoder.BLOCK_LENGTH))
        .sessionId(sessionId)
        .sessionNumber(sessionNumbers[sessionId])
        .endRequestNumber(endNumbers[sessionId])
        .costPerRequestNs((int) (costsNs[sessionId] / requestCount));
    requestCounts[sessionId] = 0;
    costsNs[sessionId] = 0;
  }
}

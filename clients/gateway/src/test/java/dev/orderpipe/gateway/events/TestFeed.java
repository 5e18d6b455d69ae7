package dev.orderpipe.gateway.events;

import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.Request;
import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.MatchWriter;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Applies decided records to a gateway's events, in place of a {@link FeedFollower}. */
public final class TestFeed {
  public static final int GATEWAY_ID = 1;
  public static final int OTHER_GATEWAY_ID = 2;

  public OrderEvents events;
  public PartitionMap partitions = PartitionMap.createUnsplit(1);

  /** The partition and the sequence number of the last record. */
  public int partition;

  public long sequence;

  private final ByteBuffer ringBytes;
  private final Clock clock;

  public TestFeed(Clock clock, int ringByteCount) {
    this.clock = clock;
    ringBytes = ByteBuffer.allocate(ringByteCount);
    restartGateway();
  }

  /** As after SIGKILL, only the bytes of the ring remain. */
  public void restartGateway() {
    events =
        new OrderEvents(new EventRing(ringBytes, (_, _) -> true, 0, 0), () -> partitions, clock);
  }

  /** Makes the feed available at {@code lastSequence}, and completes all subscriptions. */
  public void passSequence(long lastSequence) throws IOException {
    sequence = lastSequence;
    events.applyMatches(partition, new MatchCursor().wrapPosition(sequence + 1, 0));
    List<Subscription> incomplete =
        events.listSubscriptions().stream().filter(each -> !each.isComplete).toList();
    events.mergeHistory(
        new OrderBook(EventRing.createInMemory(EventRing.MIN_BYTES, 0)), incomplete);
  }

  /** Applies {@code request} with the next sequence number. */
  public void applyRequest(Request request, Reason reason, int gatewayId) throws IOException {
    byte[] record = LibraryInternals.copyRecord(request);
    BatchWriter batch = new BatchWriter(1024);
    batch.beginBatch(++sequence, clock.getEpochMicros());
    batch.beginRun(gatewayId, 0, 0);
    batch.appendRecords(1, new Buffer(record), 0, record.length);
    BatchReader reader = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
    reader.next();
    BulkMessage body = new BulkMessage();
    MatchWriter writer = new MatchWriter();
    writer.appendMatch(reader, reason.code(), body);
    writer.appendPosition(sequence + 1, 0, body);
    events.applyMatches(partition, new MatchCursor().wrap(body));
  }

  /** Applies a request that another gateway has got accepted. */
  public void acceptRequest(Request request) throws IOException {
    applyRequest(request, Reason.OK, OTHER_GATEWAY_ID);
  }
}

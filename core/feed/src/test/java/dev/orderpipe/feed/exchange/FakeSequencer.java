package dev.orderpipe.feed.exchange;

import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.feed.format.BlockEncoder;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.DecidedEntryHeaderEncoder;
import dev.orderpipe.feed.message.FetchRequestDecoder;
import dev.orderpipe.feed.message.FetchResponseEncoder;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Streams entries of {@link #ENTRY_RECORD_COUNT} records, with the faults that a test sets. */
final class FakeSequencer implements Network.BulkHandler {
  static final int ENTRY_RECORD_COUNT = 1000;

  volatile long firstSequence = 1;
  volatile long lastSequence;
  volatile boolean isFailing;

  /** It also has the sequence numbers through this one, which a gap follows. */
  volatile long lastOldSequence;

  /** The entries from this sequence number on are those of a second history. */
  volatile long forkSequence = Long.MAX_VALUE;

  /** Whether it has confirmed that its log ends at {@link #lastSequence}. */
  volatile boolean coversLog;

  volatile TicketTable tickets = new TicketTable(1);

  private final Map<Long, List<Long>> digestsByFork = new HashMap<>();
  private final Environment environment;
  private final Key key;
  private final TransportSettings settings;

  FakeSequencer(Environment environment, Key key, TransportSettings settings) {
    this.environment = environment;
    this.key = key;
    this.settings = settings;
  }

  @Override
  public void handle(byte[] request, BulkMessage response) throws IOException {
    BulkMessage message = new BulkMessage();
    message.append(request);
    FeedEnvelope envelope =
        FeedEnvelope.forServer(environment, key.openKeyring(Principals.FEED), settings);
    long nonce = envelope.openMessage(message);
    long sequence =
        new Buffer(message.getArray())
            .getLong(message.getOffset() + FetchRequestDecoder.sequenceEncodingOffset());
    long ticket =
        new Buffer(message.getArray())
            .getLong(message.getOffset() + FetchRequestDecoder.ticketEncodingOffset());
    boolean waits =
        new Buffer(message.getArray())
                .getShort(message.getOffset() + FetchRequestDecoder.maxWaitMsEncodingOffset())
            != 0;
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));

    if (ticket == TicketTable.NO_TICKET) {
      envelope.beginMessage(response, nonce);
      int offset = response.claim(Long.BYTES);
      new Buffer(response.getArray()).putLong(offset, tickets.issueTicket(nonce));
      envelope.signMessage(response);
      return;
    }
    tickets.redeemTicket(ticket);
    boolean isSent = waits;
    while (isSent && sequence <= lastSequence && sequence >= firstSequence) {
      encodeAnswer(envelope, nonce++, sequence, message);
      isSent = response.getInterimSink().sendMessage(message);
      sequence = getEntryStart(sequence) + ENTRY_RECORD_COUNT;
    }
    encodeAnswer(envelope, nonce, sequence, response);
  }

  private void encodeAnswer(FeedEnvelope envelope, long nonce, long sequence, BulkMessage message)
      throws IOException {
    if (isFailing) {
      throw new IOException("injected failure");
    }
    long decidedSequence = lastSequence;
    FetchStatus status = sequence > decidedSequence ? FetchStatus.NOT_DECIDED : FetchStatus.FOUND;
    long nextSequence = 0;
    if (sequence <= lastOldSequence) {
      nextSequence = lastOldSequence + 1;
    } else if (sequence < firstSequence) {
      status = FetchStatus.ABSENT;
      nextSequence = firstSequence;
    } else if (status == FetchStatus.NOT_DECIDED && coversLog) {
      nextSequence = decidedSequence + 1;
    }
    envelope.beginMessage(message, nonce);
    int offset = message.claim(FetchResponseEncoder.BLOCK_LENGTH);
    new FetchResponseEncoder()
        .wrap(new Buffer(message.getArray()), offset)
        .status(status)
        .slotTableVersion(0)
        .nextSequence(nextSequence)
        .lastSequence(decidedSequence);
    if (status == FetchStatus.FOUND) {
      message.append(createBlock(getEntryStart(sequence)));
    }
    envelope.signMessage(message);
  }

  private static long getEntryStart(long sequence) {
    return sequence - (sequence - 1) % ENTRY_RECORD_COUNT;
  }

  private BatchWriter createBatch(long sequence) {
    BatchWriter batch = new BatchWriter(16 * ENTRY_RECORD_COUNT);
    batch.beginBatch(sequence, sequence < forkSequence ? 0 : 1);
    batch.beginRun(1, sequence, sequence);
    for (int index = 0; index < ENTRY_RECORD_COUNT; index++) {
      batch.appendDecision(Reason.OK);
    }
    return batch;
  }

  private synchronized long computeDigest(int entryIndex) {
    List<Long> digests =
        digestsByFork.computeIfAbsent(forkSequence, _ -> new ArrayList<>(List.of(0L)));
    for (long index = digests.size(); index <= entryIndex; index++) {
      BatchWriter batch = createBatch((index - 1) * ENTRY_RECORD_COUNT + 1);
      digests.add(
          BatchDigest.chain(
              digests.getLast(), index, 0, 0, batch.getBuffer(), 0, batch.getLength()));
    }
    return digests.get(entryIndex);
  }

  private byte[] createBlock(long sequence) {
    BatchWriter batch = createBatch(sequence);
    int entryIndex = (int) (sequence / ENTRY_RECORD_COUNT) + 1;
    int entryBytes = DecidedEntry.HEADER_BYTES + batch.getLength() + ENTRY_RECORD_COUNT;
    Buffer block = new Buffer(AuditBlocks.HEADER_BYTES + entryBytes);
    var header =
        new DecidedEntryHeaderEncoder()
            .wrap(block, AuditBlocks.HEADER_BYTES)
            .index(entryIndex)
            .digest(computeDigest(entryIndex))
            .recordCount(ENTRY_RECORD_COUNT)
            .payloadBytes(batch.getLength())
            .decisionBytes(ENTRY_RECORD_COUNT);
    block.putBytes(header.limit(), batch.getBuffer(), 0, batch.getLength());
    new BlockEncoder().putUncompressedHeader(block.byteArray(), 0, entryBytes);
    return block.byteArray();
  }
}

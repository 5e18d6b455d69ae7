package dev.orderpipe.recorder;

import dev.orderpipe.feed.format.CorruptBlockException;
import dev.orderpipe.feed.format.RecordBlocks;
import dev.orderpipe.feed.message.FetchRequestDecoder;
import dev.orderpipe.feed.message.FetchResponseEncoder;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.recorder.store.RecordFile;
import dev.orderpipe.recorder.store.RecordFileReader;
import dev.orderpipe.recorder.store.RecordStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers subscribers on the threads of their connections: from the ring, or else from the record
 * files. The polling thread only publishes progress, so no subscriber can make it wait.
 */
final class FeedServer implements Network.BulkHandler {
  private static final Logger LOG = LoggerFactory.getLogger(FeedServer.class);
  private static final int RESPONSE_BYTES = 256 << 10;
  private static final int MAX_WAIT_MS = 250;

  /** Limits a subscriber's reads of the files to less than 100 MB/s. */
  private static final long PAUSE_NS_PER_BYTE = 10;

  private static final long LIVE_SUBSCRIBER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private static final ThreadLocal<BulkMessage> READ_WINDOW =
      ThreadLocal.withInitial(BulkMessage::new);

  /** Advances one phase whenever the ring has new entries. It takes no lock. */
  private final Phaser progress = new Phaser(1);

  private final SubscriberTable subscribers = new SubscriberTable();
  private final Environment environment;
  private final SlotChannel slots;
  private final EntryRing ring;
  private final AtomicLong sentBytes;
  private volatile @Nullable RecordStore store;
  private volatile long liveSubscriberDeadlineNs;
  private volatile boolean isLive;

  FeedServer(Environment environment, SlotChannel slots, EntryRing ring) {
    this.environment = environment;
    this.slots = slots;
    this.ring = ring;
    sentBytes = environment.getMetrics().register("feed_sent_bytes_total");
  }

  void setStore(RecordStore store) {
    this.store = store;
  }

  /** See {@link EntryJoiner#isLive} for {@code live}. */
  void publishProgress(boolean hasNewEntries, boolean live) {
    if (live != isLive) {
      isLive = live;
    }
    if (hasNewEntries) {
      progress.arrive();
    }
  }

  /** Returns whether a subscriber has recently waited for a decision. */
  boolean hasLiveSubscriber(long nowNs) {
    return nowNs < liveSubscriberDeadlineNs;
  }

  @Override
  public void handle(byte[] bytes, BulkMessage response) throws IOException {
    if (bytes.length != FetchRequestDecoder.BLOCK_LENGTH) {
      throw new IOException("a feed request cannot have " + bytes.length + " bytes");
    }
    FetchRequestDecoder request =
        new FetchRequestDecoder()
            .wrap(new Buffer(bytes), 0, bytes.length, FetchRequestDecoder.SCHEMA_VERSION);
    RecordStore files = store;
    if (files == null) {
      throw new IOException("this sequencer has not opened its audit record yet");
    }
    SubscriberTable.Subscriber subscriber =
        subscribers.admitSubscriber(
            request.subscriberId(), environment.getClock().getMonotonicNs());
    long sequence = request.sequence();
    int headerOffset = response.claim(FetchResponseEncoder.BLOCK_LENGTH);
    FetchStatus status;
    if (!awaitDecision(files, sequence, Math.min(request.maxWaitMs(), MAX_WAIT_MS))) {
      status = isLive ? FetchStatus.NOT_DECIDED : FetchStatus.BEHIND;
    } else if (copyFromRing(sequence, response)
        || copyFromFile(files, sequence, subscriber, response)) {
      status = FetchStatus.FOUND;
    } else {
      status = FetchStatus.ABSENT;
    }
    FetchResponseEncoder header =
        new FetchResponseEncoder().wrap(new Buffer(response.getArray()), headerOffset);
    header
        .status(status)
        .nextSequence(status == FetchStatus.ABSENT ? findNextSequence(files, sequence) : 0)
        .lastSequence(getLastSequence(files));
    putAddresses(header);
    sentBytes.addAndGet(response.getLength());
  }

  private long getLastSequence(RecordStore files) {

    return Math.max(ring.getLastSequence(), files.getLastSequence());
  }

  private long findNextSequence(RecordStore files, long sequence) {
    long number = ring.findEntry(sequence);
    long ringSequence =
        number == EntryRing.NOT_FOUND ? Long.MAX_VALUE : ring.getFirstSequence(number);
    return Math.min(ringSequence, files.getNextFileSequence(sequence));
  }

  private boolean awaitDecision(RecordStore files, long sequence, int maxWaitMs)
      throws IOException {
    long deadlineNs =
        environment.getClock().getMonotonicNs() + TimeUnit.MILLISECONDS.toNanos(maxWaitMs);
    try {
      for (int phase = progress.getPhase(); sequence > getLastSequence(files); ) {
        long nowNs = environment.getClock().getMonotonicNs();
        boolean wasLive = hasLiveSubscriber(nowNs);
        liveSubscriberDeadlineNs = nowNs + LIVE_SUBSCRIBER_TIMEOUT_NS;
        if (!wasLive) {
          environment.wakeUp();
        }
        if (nowNs >= deadlineNs) {
          return false;
        }
        phase = progress.awaitAdvanceInterruptibly(phase, deadlineNs - nowNs, TimeUnit.NANOSECONDS);
      }
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for sequence number " + sequence);
    }
  }

  private boolean copyFromRing(long sequence, BulkMessage response) {
    long number = ring.findEntry(sequence);
    if (number == EntryRing.NOT_FOUND || ring.getFirstSequence(number) > sequence) {
      return false;
    }
    int offset = response.claim(RecordBlocks.HEADER_BYTES);
    int previousLength = response.getLength();
    if (ring.copyEntries(number, RESPONSE_BYTES, response) == 0) {
      response.trim(0, RecordBlocks.HEADER_BYTES);
      return false;
    }
    RecordBlocks.putUncompressedHeader(
        response.getArray(), offset, response.getLength() - previousLength);
    return true;
  }

  private boolean copyFromFile(
      RecordStore files, long sequence, SubscriberTable.Subscriber subscriber, BulkMessage response)
      throws IOException {
    RecordFile file = files.findFile(sequence);
    if (file == null) {
      return false;
    }
    SubscriberTable.ReadPosition previous = subscriber.readPosition;
    boolean continuesRead =
        previous.fileName().equals(file.name()) && previous.sequence() == sequence;
    subscriber.readPosition =
        new SubscriberTable.ReadPosition(file.name(), file.firstSequence(), 0);
    try (RecordFileReader reader =
        new RecordFileReader(files.getDisk(), file.name(), READ_WINDOW.get())) {
      reader.seek(
          sequence, continuesRead ? previous.position() : files.findSeekPosition(file, sequence));
      do {
        long nextSequence = reader.readBlock(response).lastSequence() + 1;
        subscriber.readPosition =
            new SubscriberTable.ReadPosition(file.name(), nextSequence, reader.getPosition());
      } while (reader.getPosition() < file.length() && response.getLength() < RESPONSE_BYTES);
    } catch (CorruptBlockException | NoSuchFileException e) {
      LOG.warn("Cannot read sequence number {} from {}: {}", sequence, file.name(), e.toString());
      environment.getMetrics().register(Recorder.FAILURE_METRIC).incrementAndGet();
      files.excludeCorruptBlocks(file);
      throw e;
    }
    files.getDisk().pause(response.getLength() * PAUSE_NS_PER_BYTE);
    return true;
  }

  /** Reads the version first, because a new table's addresses are published before it. */
  private void putAddresses(FetchResponseEncoder header) {
    header.slotTableVersion(slots.getTable().getVersion());
    int offset = header.offset() + FetchResponseEncoder.addressesEncodingOffset();
    for (NodeId node : NodeId.getGroup(Role.SEQUENCER)) {
      InetSocketAddress address = slots.getAddress(node);
      header.ports(node.slot(), address.getPort());
      header
          .buffer()
          .putBytes(
              offset + node.slot() * Addresses.LENGTH,
              Addresses.encode(address),
              0,
              Addresses.LENGTH);
    }
  }
}

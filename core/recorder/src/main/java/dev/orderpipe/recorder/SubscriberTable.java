package dev.orderpipe.recorder;

import dev.orderpipe.io.Network;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The subscribers that fetched recently, each with the end of its last read of a file. Their limit
 * leaves connections of the node's TCP port for the transfer of the log. Thread-safe.
 */
final class SubscriberTable {
  /** Includes the two other sequencers while they fill gaps. */
  private static final int MAX_SUBSCRIBERS = 10;

  /** These use all sequencers at once, so this leaves room for backups and peers. */
  private static final int MAX_WAITING_SUBSCRIBERS = 8;

  /** A subscriber counts for as long as the node keeps its idle connection open. */
  private static final long IDLE_TIMEOUT_NS =
      TimeUnit.MILLISECONDS.toNanos(Network.BULK_TIMEOUT_MS);

  /** The block at {@code position} of the file {@code fileName} starts with {@code sequence}. */
  record ReadPosition(String fileName, long sequence, long position) {}

  /** One subscriber's state. */
  static final class Subscriber {
    volatile ReadPosition readPosition = new ReadPosition("", 0, 0);
    private long requestNs;
    private boolean waitsForDecisions;
    private boolean isRedundant;
  }

  private final Map<Long, Subscriber> subscribersById = new HashMap<>();
  private final int maxCount;
  private final int maxWaitingCount;

  /** Creates the table of those that read every record. */
  SubscriberTable() {
    this(MAX_SUBSCRIBERS, MAX_WAITING_SUBSCRIBERS);
  }

  SubscriberTable(int maxCount, int maxWaitingCount) {
    this.maxCount = maxCount;
    this.maxWaitingCount = maxWaitingCount;
  }

  /** Unless {@code isRedundant}, the subscriber may displace one that another sequencer serves. */
  synchronized Subscriber admitSubscriber(
      long id, boolean waitsForDecisions, boolean isRedundant, long nowNs) throws IOException {
    Subscriber subscriber =
        Objects.requireNonNullElseGet(subscribersById.remove(id), Subscriber::new);
    subscribersById.values().removeIf(other -> nowNs - other.requestNs > IDLE_TIMEOUT_NS);
    if (!isRedundant && isFull(waitsForDecisions)) {
      evictRedundantSubscriber();
    }
    if (isFull(waitsForDecisions)) {
      throw new IOException(
          "this sequencer already serves " + subscribersById.size() + " subscribers");
    }
    subscriber.requestNs = nowNs;
    subscriber.waitsForDecisions = waitsForDecisions;
    subscriber.isRedundant = isRedundant;
    subscribersById.put(id, subscriber);
    return subscriber;
  }

  private boolean isFull(boolean waitsForDecisions) {
    return subscribersById.size() >= maxCount
        || (waitsForDecisions && countWaitingSubscribers() >= maxWaitingCount);
  }

  private void evictRedundantSubscriber() {
    subscribersById.values().stream()
        .filter(other -> other.isRedundant)
        .findFirst()
        .ifPresent(subscribersById.values()::remove);
  }

  private long countWaitingSubscribers() {
    return subscribersById.values().stream().filter(other -> other.waitsForDecisions).count();
  }
}

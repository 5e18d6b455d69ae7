package dev.orderpipe.recorder;

import dev.orderpipe.io.Network;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The subscribers that fetched recently, each with the end of its last read of a file. Their limit
 * leaves connections of the node's TCP port for the transfer of the log. Thread-safe.
 */
final class SubscriberTable {
  /** Includes the two other sequencers while they fill gaps. */
  private static final int MAX_SUBSCRIBERS = 10;

  /** A subscriber counts for as long as the node keeps its idle connection open. */
  private static final long IDLE_TIMEOUT_NS =
      TimeUnit.MILLISECONDS.toNanos(Network.BULK_TIMEOUT_MS);

  /** The block at {@code position} of the file {@code fileName} starts with {@code sequence}. */
  record ReadPosition(String fileName, long sequence, long position) {}

  /** One subscriber's state. */
  static final class Subscriber {
    volatile ReadPosition readPosition = new ReadPosition("", 0, 0);
    private long requestNs;
  }

  private final Map<Long, Subscriber> subscribersById = new HashMap<>();

  synchronized Subscriber admitSubscriber(long id, long nowNs) throws IOException {
    Subscriber subscriber = subscribersById.get(id);
    if (subscriber == null) {
      subscribersById.values().removeIf(other -> nowNs - other.requestNs > IDLE_TIMEOUT_NS);
      if (subscribersById.size() >= MAX_SUBSCRIBERS) {
        throw new IOException("this sequencer already serves " + MAX_SUBSCRIBERS + " subscribers");
      }
      subscriber = new Subscriber();
      subscribersById.put(id, subscriber);
    }
    subscriber.requestNs = nowNs;
    return subscriber;
  }
}

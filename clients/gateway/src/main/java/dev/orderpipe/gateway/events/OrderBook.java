package dev.orderpipe.gateway.events;

import dev.orderpipe.io.Invariants;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Long2LongHashMap;

/**
 * The orders that a gateway follows. An order's state is its last event in the ring, so the ring is
 * all that is stored. When it is full, the oldest record of an open order or a subscription moves
 * to its end, and a closed order is forgotten. Not thread-safe.
 */
final class OrderBook {
  /** Open orders may fill one part in so many, so that the events of their expiry fit too. */
  private static final int OPEN_SHARE_DIVISOR = 3;

  private static final int RESERVE_DIVISOR = 16;

  final EventRing ring;
  final OrderIndex index;
  final SubscriptionTable subscriptions = new SubscriptionTable();

  private final FieldCodec codec = new FieldCodec();
  private final OrderEvent previous = new OrderEvent();
  private final OrderEvent moved = new OrderEvent();
  private final OrderKeys selectedKeys = new OrderKeys();
  private final OrderKeys addedKeys = new OrderKeys();
  private final AtomicLong evictedOrderCount = new AtomicLong();
  private long openBytes;

  /** For a book that is usually small. */
  OrderBook(EventRing ring) {
    this(ring, /* expectedOrderCount= */ 0);
  }

  /** Indexes the records of {@code ring}. */
  OrderBook(EventRing ring, int expectedOrderCount) {
    this.ring = ring;
    index = new OrderIndex(ring.getSecret(), expectedOrderCount);
    for (long offset = ring.getHead(); offset < ring.getTail(); offset += ring.getLength(offset)) {
      if (ring.getKind(offset) == EventRing.PADDING) {
        continue;
      }
      if (hasFormerName(offset)) {
        readEvent(offset, moved);
        index.addFormerName(moved, offset);
      }
      if (ring.getSuccessor(offset) >= ring.getTail()) {
        ring.setSuccessor(offset, 0);
      }
      if (ring.getSuccessor(offset) != 0) {
        continue;
      }
      if (ring.getKind(offset) == EventRing.SUBSCRIPTION) {
        loadSubscription(offset);
      } else {
        readEvent(offset, moved);
        indexOrder(moved, offset);
      }
    }
  }

  /** Returns the number of open orders that were forgotten for lack of space. Thread-safe. */
  long getEvictedOrderCount() {
    return evictedOrderCount.get();
  }

  void readEvent(long offset, OrderEvent target) {
    boolean isStored = ring.tryReadEvent(offset, codec, target);
    Invariants.check(isStored, "an indexed record is stored", offset, ring.getHead());
  }

  /** Like {@link #readEvent}, and saves {@link #appendEvent} from decoding that record again. */
  void selectOrder(long offset, OrderEvent target) {
    readEvent(offset, target);
    index.computeKeys(target, offset, selectedKeys);
  }

  /** Makes room for {@code byteCount} bytes. It changes offsets, so it must precede a lookup. */
  void reserveBytes(long byteCount) throws IOException {
    long requiredBytes = byteCount + ring.getCapacity() / RESERVE_DIVISOR;
    for (long endOffset = ring.getTail(); ring.getFreeBytes() < requiredBytes; ) {
      if (ring.getHead() >= endOffset) {
        throw new IOException("the file of order events has no room for " + byteCount + " bytes");
      }
      moveFirstRecord();
    }
  }

  /** Appends {@code event}, which supersedes any record at its {@code previousOffset}. */
  void appendEvent(OrderEvent event) throws IOException {
    event.isBackfilled = false;
    long offset = appendRecord(event);
    if (event.previousOffset != 0) {
      supersedeOrder(event.previousOffset, offset);
    }
    indexOrder(event, offset);
    ring.commitRecords();
  }

  /** The caller commits. */
  void appendSubscription(Subscription subscription) throws IOException {
    subscription.encodeFields(codec);
    long offset = ring.appendRecord(EventRing.SUBSCRIPTION, 0, 0, codec);
    Subscription replaced = subscriptions.findByName(subscription.getName());
    if (replaced != null && ring.isStored(replaced.recordOffset)) {
      ring.setSuccessor(replaced.recordOffset, offset);
    }
    subscription.recordOffset = offset;
    subscriptions.putSubscription(subscription);
  }

  void removeSubscription(Subscription subscription) {
    ring.setSuccessor(subscription.recordOffset, subscription.recordOffset);
    subscriptions.removeSubscription(subscription);
  }

  /** Appends the events of {@code source}, whose orders are others. The caller commits. */
  void appendBook(OrderBook source) throws IOException {
    EventRing records = source.ring;
    Long2LongHashMap offsetsBySource = new Long2LongHashMap(0);
    for (long offset = records.getHead();
        offset < records.getTail();
        offset += records.getLength(offset)) {
      if (records.getKind(offset) >= EventRing.EVENT) {
        source.readEvent(offset, moved);
        moved.previousOffset = offsetsBySource.remove(moved.previousOffset);
        moved.isBackfilled = true;
        long copyOffset = appendRecord(moved);
        if (records.getSuccessor(offset) == 0) {
          indexOrder(moved, copyOffset);
        } else {
          ring.setSuccessor(copyOffset, copyOffset);
          offsetsBySource.put(offset, copyOffset);
        }
      }
    }
  }

  /** Forgets all orders. The caller appends the subscriptions again. */
  void clear() {
    ring.clear();
    index.clear();
    openBytes = 0;
  }

  private void loadSubscription(long offset) {
    Invariants.check(ring.tryReadFields(offset, codec), "a loaded record is stored", offset, 0);
    Subscription subscription = Subscription.decodeFields(codec);
    subscription.recordOffset = offset;
    subscriptions.putSubscription(subscription);
  }

  private long appendRecord(OrderEvent event) throws IOException {
    codec.rewind(OrderEvent.MAX_ENCODED_BYTES);
    event.encodeFields(codec);
    int kind =
        EventRing.EVENT
            | (event.hasOtherRequester() ? EventRing.HAS_OTHER_REQUESTER : 0)
            | (event.hasFormerName() ? EventRing.HAS_FORMER_NAME : 0);
    long offset = ring.appendRecord(kind, event.account, event.clientHash, codec);
    if (event.hasFormerName()) {
      index.addFormerName(event, offset);
    }
    return offset;
  }

  private boolean hasFormerName(long offset) {
    return (ring.getKind(offset) & EventRing.HAS_FORMER_NAME) != 0;
  }

  private void indexOrder(OrderEvent order, long offset) {
    index.computeKeys(order, offset, addedKeys);
    long displacedOffset = index.findOffset(addedKeys.ownKey);
    if (displacedOffset != OrderIndex.ABSENT) {
      supersedeOrder(displacedOffset, offset);
    }
    index.addOrder(addedKeys);
    openBytes += order.isOpen() ? ring.getLength(offset) : 0;
  }

  private void supersedeOrder(long offset, long successorOffset) {
    if (selectedKeys.offset != offset) {
      selectOrder(offset, previous);
    }
    unindexSelectedOrder(/* isReplaced= */ true);
    ring.setSuccessor(offset, successorOffset);
  }

  private void unindexSelectedOrder(boolean isReplaced) {
    index.removeOrder(selectedKeys, isReplaced);
    openBytes -= selectedKeys.isOpen ? ring.getLength(selectedKeys.offset) : 0;
  }

  private void moveFirstRecord() throws IOException {
    long offset = ring.getHead();
    int kind = ring.getKind(offset);
    if (hasFormerName(offset)) {
      readEvent(offset, moved);
      index.removeFormerName(moved, offset);
    }
    if (kind == EventRing.SUBSCRIPTION && ring.getSuccessor(offset) == 0) {
      Invariants.check(ring.tryReadFields(offset, codec), "the first record is stored", offset, 0);
      appendSubscription(Objects.requireNonNull(subscriptions.findByName(codec.readString())));
      ring.commitRecords();
    } else if (kind >= EventRing.EVENT && ring.getSuccessor(offset) == 0) {
      selectOrder(offset, moved);
      if (moved.isOpen() && openBytes <= ring.getCapacity() / OPEN_SHARE_DIVISOR) {
        moved.clearEvent();
        moved.previousOffset = offset;
        appendEvent(moved);
      } else {
        evictedOrderCount.addAndGet(moved.isOpen() ? 1 : 0);
        unindexSelectedOrder(/* isReplaced= */ false);
      }
    }
    ring.removeFirstRecord();
  }
}

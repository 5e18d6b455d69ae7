package dev.orderpipe.gateway.events;

import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.feed.filter.AccountRanges;
import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.ClientOption;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.partition.PartitionMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of the orders of this gateway's clients: what the front ends read, and what a {@link
 * FeedFollower} fills. Thread-safe. See journal/order-reports.md.
 */
public final class OrderEvents {
  /** An open order, as a cancel names it. {@code day} is an epoch day, or 0. */
  public record OpenOrder(long account, String id, int day, long sequence) {}

  /** Outlasts a long weekend. */
  private static final long UNUSED_TIMEOUT_MICROS = TimeUnit.DAYS.toMicros(5);

  private static final long USE_STORE_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(1);

  /** The two events of a short order that is cancelled or filled. */
  private static final int BYTES_PER_ORDER = 224;

  /** A feed that has not answered for so long is unavailable. */
  public static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

  /** Guards the book, the filter, and every change of a subscription. */
  final ReentrantLock lock = new ReentrantLock();

  final OrderBook book;
  final Supplier<PartitionMap> partitions;

  private final AtomicLongArray appliedSequences =
      new AtomicLongArray(EventRing.MAX_PARTITION_COUNT);
  private final AtomicLongArray silenceDeadlinesNs =
      new AtomicLongArray(EventRing.MAX_PARTITION_COUNT);
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicLong resetCount = new AtomicLong();
  private final OrderProjection projection;
  private final Clock clock;
  private @Nullable OrderFilter filter;

  /** Grows whenever a subscription becomes incomplete, and at some other changes of the filter. */
  private long filterVersion;

  public OrderEvents(EventRing ring, Supplier<PartitionMap> partitions, Clock clock) {
    this.partitions = partitions;
    this.clock = clock;
    book = new OrderBook(ring, ring.getCapacity() / BYTES_PER_ORDER);
    projection =
        new OrderProjection(
            book,
            (clientHash, account, _, _) ->
                book.subscriptions.hasSubscriber(clientHash, account, _ -> true),
            partitions,
            this::addFilterKey);
    if (ring.getNextSequence(0) == EventRing.NO_POSITION) {
      startAtEnd();
    }
    for (int partition = 0; partition < EventRing.MAX_PARTITION_COUNT; partition++) {
      appliedSequences.set(partition, Math.max(0, ring.getNextSequence(partition) - 1));
      silenceDeadlinesNs.set(partition, Long.MIN_VALUE);
    }
  }

  /** Returns the events of one partition without a feed, for a warm-up or a simulation. */
  public static OrderEvents createUnconnected(Clock clock) {
    PartitionMap map = PartitionMap.createUnsplit(1);
    return new OrderEvents(EventRing.createInMemory(EventRing.MIN_BYTES, 0), () -> map, clock);
  }

  /** {@code listener} is called, on any thread, after new events or sequence numbers. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Returns a cursor after the newest event. */
  public EventCursor createCursor() {
    return new EventCursor(book.ring);
  }

  public long getEndOffset() {
    return book.ring.getTail();
  }

  /** The changes through this sequence number precede a later {@link #getEndOffset}. */
  public long getAppliedSequence(int partition) {
    return appliedSequences.get(partition);
  }

  public boolean isFeedAvailable(int partition, long nowNs) {
    return nowNs < silenceDeadlinesNs.get(partition);
  }

  public boolean isEveryFeedAvailable() {
    return IntStream.range(0, partitions.get().getPartitionCount())
        .allMatch(partition -> isFeedAvailable(partition, clock.getMonotonicNs()));
  }

  /** Returns the partition that has logged a record of {@code account}. */
  public int findLoggingPartition(long account, long sequence) {
    PartitionMap map = partitions.get();
    return map.getLoggingPartition(map.getPartition(account), sequence);
  }

  /** Postpones the end of an unused subscription. */
  public void recordUse(Subscription subscription) {
    subscription.lastUseMicros = clock.getEpochMicros();
  }

  /** Makes the feed of {@code partition} count as available. */
  void recordAnswer(int partition) {
    silenceDeadlinesNs.set(partition, clock.getMonotonicNs() + SILENCE_TIMEOUT.toNanos());
  }

  /** Changes when the book starts anew, after which sequence numbers may repeat. */
  public long getResetCount() {
    return resetCount.get();
  }

  public long getEvictedOrderCount() {
    return book.getEvictedOrderCount();
  }

  public List<Subscription> listSubscriptions() {
    return book.subscriptions.listAll();
  }

  /** Returns the client's subscription. It can block for a second if that is new or changes. */
  public Subscription subscribeClient(Client client) throws IOException {
    boolean cancels = client.permissions().hasOption(ClientOption.CANCEL_ON_DISCONNECT);
    Subscription subscription = findSubscription(client);
    if (subscription != null && subscription.cancelsOnDisconnect == cancels) {
      recordUse(subscription);
      return subscription;
    }
    lock.lock();
    try {
      subscription = findSubscription(client);
      if (subscription == null) {
        subscription =
            new Subscription(
                client.name(),
                Subscription.findDropCopyAccounts(client),
                listStartSequences(),
                getEndOffset());
        filter = subscription.isDropCopy() ? null : filter;
        addFilterKey(subscription.getClientHash());
        filterVersion++;
      }
      subscription.cancelsOnDisconnect = cancels;
      recordUse(subscription);
      storeSubscription(subscription);
      return subscription;
    } finally {
      lock.unlock();
    }
  }

  /** Returns the open orders that satisfy {@code condition}, or null if that would block. */
  public @Nullable List<OpenOrder> tryListOpenOrders(Predicate<OrderEvent> condition) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      List<OpenOrder> orders = new ArrayList<>();
      OrderEvent order = new OrderEvent();

      for (long key : book.index.listOpenKeys(book.index.listAccounts())) {
        book.readEvent(book.index.findOffset(key), order);
        if (condition.test(order)) {
          orders.add(
              new OpenOrder(order.account, order.id.toString(), order.day, order.orderSequence));
        }
      }
      return orders;
    } finally {
      lock.unlock();
    }
  }

  /** Returns the IDs of the open orders that {@code viewer} covers, by sequence number. Blocks. */
  public Map<Long, String> findOpenOrderIds(OrderViewer viewer, long account) {
    Map<Long, String> ids = new HashMap<>();
    OrderEvent order = new OrderEvent();
    lock.lock();
    try {
      for (long key : book.index.listOpenKeys(account)) {
        book.readEvent(book.index.findOffset(key), order);
        if (viewer.coversOrder(order.clientHash, account)) {
          ids.put(order.orderSequence, order.id.toString());
        }
      }
      return ids;
    } finally {
      lock.unlock();
    }
  }

  /** Reads the closed order with that name and epoch day. Returns false if that would block. */
  public boolean tryFindClosedOrder(long account, TextField name, int day, OrderEvent target) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      long offset = book.index.findClosedOrder(account, name, day);
      if (offset != OrderIndex.ABSENT) {
        book.readEvent(offset, target);
      }
      return offset != OrderIndex.ABSENT;
    } finally {
      lock.unlock();
    }
  }

  /** Applies the next records of {@code partition}, which the present filter has selected. */
  public void applyMatches(int partition, MatchCursor matches) throws IOException {
    long previousSequence = getAppliedSequence(partition);
    lock.lock();
    try {
      if (book.ring.getNextSequence(partition) == EventRing.END_POSITION) {
        setStartSequences(partition, matches.getNextSequence() - 1);
      }
      projection.applyMatches(partition, matches);
      appliedSequences.set(partition, matches.getNextSequence() - 1);
      recordAnswer(partition);
    } finally {
      lock.unlock();
    }
    if (getAppliedSequence(partition) != previousSequence) {
      listeners.forEach(Runnable::run);
    }
  }

  // The callers of the following methods hold the lock.

  long getFilterVersion() {
    return filterVersion;
  }

  byte[] encodeFilter() {
    if (filter == null || filter.isUndersized()) {
      filter = createFilter(listSubscriptions(), book);
    }
    return filter.encodeFilter();
  }

  static OrderFilter createFilter(List<Subscription> subscriptions, OrderBook orders) {
    long[] accounts = orders.index.listAccounts();
    OrderFilter result =
        new OrderFilter(
            subscriptions.size() + accounts.length,
            subscriptions.stream()
                .filter(Subscription::isDropCopy)
                .map(Subscription::getDropCopyRanges)
                .reduce(AccountRanges.EMPTY, AccountRanges::computeUnion));
    subscriptions.forEach(subscription -> result.addKey(subscription.getClientHash()));
    LongStream.of(accounts).forEach(result::addKey);
    return result;
  }

  /** Adds the earlier orders of {@code subscriptions}, in one commit with their completion. */
  void mergeHistory(OrderBook history, List<Subscription> subscriptions) throws IOException {
    // Offsets can take more bytes in this ring.
    long byteCount =
        (history.ring.getTail() - history.ring.getHead()) * 5 / 4
            + subscriptions.stream().mapToLong(Subscription::computeMaxEncodedBytes).sum();
    book.reserveBytes(byteCount);
    book.ring.allocateBytes(byteCount);
    book.appendBook(history);
    for (Subscription subscription : subscriptions) {
      subscription.isComplete = true;
      book.appendSubscription(subscription);
    }
    book.ring.commitRecords();
    subscriptions.forEach(subscription -> subscription.completionOffset = getEndOffset());
    if (history.ring.getTail() > history.ring.getHead()) {
      filter = null;
      filterVersion++;
    }
    listeners.forEach(Runnable::run);
  }

  /** Forgets all orders, because the feed cannot continue. Their history is then read again. */
  void resetBook() throws IOException {
    book.clear();
    startAtEnd();
    for (int partition = 0; partition < EventRing.MAX_PARTITION_COUNT; partition++) {
      appliedSequences.set(partition, 0);
    }
    filter = null;
    filterVersion++;
    resetCount.incrementAndGet();
    for (Subscription subscription : listSubscriptions()) {
      subscription.isComplete = false;
      subscription.completionOffset = Long.MAX_VALUE;
      subscription.startSequences = listStartSequences();
      storeSubscription(subscription);
    }
  }

  /** Ends the unused subscriptions, and stores the time of use of the others. */
  void expireSubscriptions() throws IOException {
    for (Subscription subscription : listSubscriptions()) {
      if (clock.getEpochMicros() - subscription.lastUseMicros > UNUSED_TIMEOUT_MICROS) {
        book.removeSubscription(subscription);
        filter = null;
      } else if (subscription.lastUseMicros - subscription.storedUseMicros
          > USE_STORE_INTERVAL_MICROS) {
        storeSubscription(subscription);
      }
    }
  }

  private @Nullable Subscription findSubscription(Client client) {
    Subscription subscription = book.subscriptions.findByName(client.name());
    return subscription != null && subscription.matchesClient(client) ? subscription : null;
  }

  private void storeSubscription(Subscription subscription) throws IOException {
    book.reserveBytes(2L * subscription.computeMaxEncodedBytes());
    book.appendSubscription(subscription);
    book.ring.commitRecords();
  }

  /** A partition whose end is not known yet has {@link Long#MAX_VALUE}. */
  private long[] listStartSequences() {
    return IntStream.range(0, partitions.get().getPartitionCount())
        .mapToLong(book.ring::getNextSequence)
        .map(next -> next == EventRing.END_POSITION ? Long.MAX_VALUE : Math.max(0, next - 1))
        .toArray();
  }

  private void setStartSequences(int partition, long sequence) throws IOException {
    for (Subscription subscription : listSubscriptions()) {
      long[] starts = subscription.startSequences.clone();
      if (partition >= starts.length) {
        continue;
      }
      starts[partition] = sequence;
      subscription.startSequences = starts;
      storeSubscription(subscription);
    }
  }

  private void startAtEnd() {
    for (int partition = partitions.get().getPartitionCount() - 1; partition >= 0; partition--) {
      book.ring.setPosition(partition, EventRing.END_POSITION, FeedReader.UNKNOWN_DIGEST);
    }
  }

  private void addFilterKey(long key) {
    if (filter != null) {
      filter.addKey(key);
    }
  }
}

package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.model.ModelOrder.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The open orders of a partition, by name and by account, and the changes of their state. */
final class ModelOrders {
  static final int UNDATED = 0;

  private static final int MAX_FORMER_NAME_COUNT = 65_536;

  /** By a superseded or dropped replace, from the oldest: its order's own name. */
  private final SequencedMap<Name, Name> formerNames = new LinkedHashMap<>();

  private final Long2ObjectHashMap<ModelOrder> ordersByReplaceKey = new Long2ObjectHashMap<>();

  /** Indexed by a key's low bits, because a generated load moves through its keys in sequence. */
  private @Nullable ModelOrder[] buckets = new ModelOrder[16];

  private @Nullable ModelOrder firstUnusedOrder;
  private int size;

  Consumer<ModelOrder> closeListener = _ -> {};

  int size() {
    return size;
  }

  /** Returns the order that has the name {@code key} with any date. */
  @Nullable ModelOrder findByName(long key) {
    ModelOrder order = buckets[getBucket(key)];
    while (order != null && order.key != key) {
      order = order.nextInBucket;
    }
    return order == null && !ordersByReplaceKey.isEmpty() ? ordersByReplaceKey.get(key) : order;
  }

  /** Returns the order that a search for {@code key} reads first. */
  @Nullable ModelOrder getFirstProbe(long key) {
    return buckets[getBucket(key)];
  }

  /** Returns the order that a cancel, a replace or a venue event names. */
  @Nullable ModelOrder findNamedOrder(RequestValues request) {
    ModelOrder order = findByCurrentName(request);
    if (order != null || !acceptsFormerName(request.type)) {
      return order;
    }
    Name name = resolveName(request);
    order = findByName(name.key());
    return order != null && order.getNameDay(name.key()) == name.day() ? order : null;
  }

  /** Returns the order's own name if {@code event} has a former one, and else that of the event. */
  Name resolveName(RequestValues event) {
    Name name = new Name(event.orderKey, event.orderDay);
    return formerNames.getOrDefault(name, name);
  }

  private static boolean acceptsFormerName(RecordType type) {
    return type == RecordType.FILL || type == RecordType.BUST || type == RecordType.VENUE_CANCEL;
  }

  private @Nullable ModelOrder findByCurrentName(RequestValues request) {
    ModelOrder order = findByName(request.orderKey);
    if (order == null) {
      return null;
    }
    int nameDay = order.getNameDay(request.orderKey);
    boolean needsEqualDay = request.orderDay != UNDATED || request.type.isVenueEvent();
    boolean matchesDay =
        needsEqualDay
            ? nameDay == request.orderDay
            : (request.day == UNDATED || nameDay <= request.day);
    return matchesDay ? order : null;
  }

  /** Returns the order of {@code request} without terms. It is valid until the next call. */
  ModelOrder prepareOrder(RequestValues request, ModelAccount account, ModelSymbol symbol) {
    if (firstUnusedOrder == null) {
      firstUnusedOrder = new ModelOrder(account, symbol);
    }
    ModelOrder order = firstUnusedOrder;
    order.account = account;
    order.symbol = symbol;
    order.position = account.isCash ? account.getPosition(symbol) : null;
    order.key = request.key;
    order.day = request.day;
    order.sequence = request.sequence;
    order.side = request.side;
    order.client = request.client;
    order.isGoodTillCancelled = RequestVariants.getTimeInForce(request.variant) == TimeInForce.GTC;
    order.filledQuantity = 0;
    order.isCancelPending = false;
    order.isRecalled = false;
    return order;
  }

  /** Opens the result of {@link #prepareOrder}. */
  void openOrder(ModelOrder order) {
    firstUnusedOrder = order.nextInBucket;
    addOrder(order);
    ModelAccount account = order.account;
    order.previousOfAccount = null;
    order.nextOfAccount = account.firstOrder;
    if (account.firstOrder != null) {
      account.firstOrder.previousOfAccount = order;
    }
    account.firstOrder = order;
    account.openOrderCount++;
    order.reserve();
  }

  void closeOrder(ModelOrder order) {
    closeListener.accept(order);
    order.release();
    order.pendingReplace = removeName(order.pendingReplace);
    order.lastReplace = removeName(order.lastReplace);
    if (order.previousOfAccount == null) {
      order.account.firstOrder = order.nextOfAccount;
    } else {
      order.previousOfAccount.nextOfAccount = order.nextOfAccount;
    }
    if (order.nextOfAccount != null) {
      order.nextOfAccount.previousOfAccount = order.previousOfAccount;
    }
    order.account.openOrderCount--;
    removeFromBucket(order);
    size--;
    order.nextInBucket = firstUnusedOrder;
    firstUnusedOrder = order;
  }

  void closeIfFilled(ModelOrder order) {
    if (order.getMaxOpenQuantity() == 0) {
      closeOrder(order);
    }
  }

  void addPendingReplace(ModelOrder order, ModelOrder.Replace replace) {
    order.release();
    order.pendingReplace = replace;
    ordersByReplaceKey.put(replace.key, order);
    order.reserve();
  }

  /** Makes the pending replace take effect, or drops it. */
  void finishReplace(ModelOrder order, boolean takesEffect) {
    ModelOrder.Replace replace = Objects.requireNonNull(order.pendingReplace);
    order.release();
    order.pendingReplace = null;
    ModelOrder.Replace former = takesEffect ? order.lastReplace : replace;
    removeName(former);
    if (former != null) {
      formerNames.put(new Name(former.key, former.day), new Name(order.key, order.day));
    }
    if (formerNames.size() > MAX_FORMER_NAME_COUNT) {
      formerNames.pollFirstEntry();
    }
    if (takesEffect) {
      order.lastReplace = replace;
      order.copyTermsFrom(replace);
    }
    order.reserve();
    closeIfFilled(order);
  }

  void inheritFormerNames(ModelOrders parent) {
    formerNames.putAll(parent.formerNames);
  }

  /** Moves {@code order} to another partition. It stays in its account's list. */
  void moveOrder(ModelOrder order, ModelOrders target) {
    removeFromBucket(order);
    size--;
    target.addOrder(order);
    for (ModelOrder.Replace name : Arrays.asList(order.lastReplace, order.pendingReplace)) {
      if (name != null) {
        removeName(name);
        target.ordersByReplaceKey.put(name.key, order);
      }
    }
  }

  List<ModelOrder> listOrders() {
    List<ModelOrder> orders = new ArrayList<>(size);
    for (ModelOrder first : buckets) {
      for (ModelOrder order = first; order != null; order = order.nextInBucket) {
        orders.add(order);
      }
    }
    return orders;
  }

  private ModelOrder.@Nullable Replace removeName(ModelOrder.@Nullable Replace replace) {
    if (replace != null) {
      ordersByReplaceKey.remove(replace.key);
    }
    return null;
  }

  private void addOrder(ModelOrder order) {
    if (++size > buckets.length / 8) {
      List<ModelOrder> orders = listOrders();
      buckets = new ModelOrder[2 * buckets.length];
      orders.forEach(this::addToBucket);
    }
    addToBucket(order);
  }

  private void addToBucket(ModelOrder order) {
    order.nextInBucket = buckets[getBucket(order.key)];
    buckets[getBucket(order.key)] = order;
  }

  private void removeFromBucket(ModelOrder order) {
    ModelOrder previous = Objects.requireNonNull(buckets[getBucket(order.key)]);
    if (previous.key == order.key) {
      buckets[getBucket(order.key)] = order.nextInBucket;
      return;
    }
    while (Objects.requireNonNull(previous.nextInBucket).key != order.key) {
      previous = previous.nextInBucket;
    }
    previous.nextInBucket = order.nextInBucket;
  }

  private int getBucket(long key) {
    return (int) key & (buckets.length - 1);
  }
}

package dev.orderpipe.gateway.events;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The subscriptions of a book. Only {@link #findByName} and {@link #listAll} are thread-safe. */
final class SubscriptionTable {
  private final Map<String, Subscription> subscriptionsByName = new ConcurrentHashMap<>();
  private final Long2ObjectHashMap<Subscription> subscriptionsByHash = new Long2ObjectHashMap<>();
  private final List<Subscription> dropCopies = new ArrayList<>();

  @Nullable Subscription findByName(String name) {
    return subscriptionsByName.get(name);
  }

  List<Subscription> listAll() {
    return List.copyOf(subscriptionsByName.values());
  }

  void putSubscription(Subscription subscription) {
    dropCopies.remove(subscriptionsByName.put(subscription.getName(), subscription));
    subscriptionsByHash.put(subscription.getClientHash(), subscription);
    if (subscription.isDropCopy()) {
      dropCopies.add(subscription);
    }
  }

  void removeSubscription(Subscription subscription) {
    subscriptionsByName.remove(subscription.getName());
    subscriptionsByHash.remove(subscription.getClientHash());
    dropCopies.remove(subscription);
  }

  /** Returns whether a subscription that covers the order satisfies {@code condition}. */
  boolean hasSubscriber(long clientHash, long account, Predicate<Subscription> condition) {
    Subscription owner = subscriptionsByHash.get(clientHash);
    boolean isFound = owner != null && condition.test(owner);
    for (int index = 0; !isFound && index < dropCopies.size(); index++) {
      Subscription dropCopy = dropCopies.get(index);
      isFound = dropCopy.coversOrder(clientHash, account) && condition.test(dropCopy);
    }
    return isFound;
  }
}

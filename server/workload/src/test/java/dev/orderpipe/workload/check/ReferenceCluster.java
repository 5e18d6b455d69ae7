package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestId;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;

/** A correct cluster that knows only what a real one does: field values and string IDs. */
final class ReferenceCluster {
  private record Identity(int tradingDay, long account, String id) {}

  private record Decision(List<Object> fields, String client, Reason reason, long sequence) {
    boolean matches(GeneratedRequest request) {
      return fields.equals(getFields(request))
          && (client == null || request.getClient() == null || client.equals(request.getClient()));
    }
  }

  private record Conflict(Identity identity, List<Object> fields) {}

  private record Order(String symbol, long quantity, long price) {}

  private final Map<Identity, Decision> decisions = new HashMap<>();
  private final Set<Conflict> conflicts = new HashSet<>();
  private final Map<Identity, Order> openOrders = new HashMap<>();
  private final Map<Long, Long> balances = new HashMap<>();
  private final Map<Long, Long> filledExposures = new HashMap<>();
  private final ClusterRules rules;
  private final RequestId ids;
  private final long[] sequences;
  private int tradingDay = 1;

  ReferenceCluster(Workload workload, ClusterRules rules) {
    this.rules = rules;
    ids = new RequestId(workload);
    sequences = new long[rules.partitionCount()];
    for (int account = 1; account <= rules.accountCount(); account++) {
      balances.put((long) account, workload.getFunding(account));
      openOrders.put(new Identity(tradingDay, account, "earlier run"), new Order("X", 1, 1000));
    }
  }

  int getTradingDay() {
    return tradingDay;
  }

  void closeDay() {
    tradingDay++;
    openOrders.clear();
  }

  AccountSnapshot queryAccount(long account) {
    LongSummaryStatistics orders =
        openOrders.entrySet().stream()
            .filter(order -> order.getKey().account() == account)
            .mapToLong(order -> order.getValue().quantity() * order.getValue().price())
            .summaryStatistics();
    long filled = filledExposures.getOrDefault(account, 0L);
    return new AccountSnapshot(
        balances.get(account), orders.getSum() + filled, filled, orders.getCount());
  }

  Reason queryDecision(GeneratedRequest request, int day) {
    Decision decision = findDecision(request, day);
    return decision == null ? Reason.NOT_FOUND : decision.reason();
  }

  Answer submitUndated(GeneratedRequest request) {
    Answer expiry = findExpiry(request);
    return expiry == null ? submitWithinTwoDays(request) : expiry;
  }

  /** Forgets the days before the previous one. */
  Answer submitWithinTwoDays(GeneratedRequest request) {
    if (wasExecuted(request, tradingDay) || !isAmbiguous(request)) {
      return submit(request, tradingDay, false);
    }
    return new Answer()
        .setTimes(tradingDay - 1, 0)
        .setResult(Reason.AMBIGUOUS_DAY, takeSequence(request), false, false);
  }

  /**
   * Lets an undated request cross the close if only the closed day has its ID, with other fields.
   */
  Answer submitConflictAcrossClose(GeneratedRequest request, Reason reason) {
    Decision previous = findDecision(request, tradingDay - 1);
    if (findDecision(request, tradingDay) != null
        || previous == null
        || previous.matches(request)
        || isAmbiguous(request)) {
      return submitUndated(request);
    }
    return new Answer()
        .setTimes(tradingDay - 1, 0)
        .setResult(reason, takeSequence(request), false, false)
        .markAsDayChange();
  }

  Answer submit(GeneratedRequest request, int day, boolean resubmitted) {
    long sequence = takeSequence(request);
    Answer answer = new Answer().setTimes(day, 0);
    if (day < tradingDay - 1) {
      return answer.setResult(Reason.DAY_EXPIRED, 0, false, resubmitted);
    }
    Identity identity = getIdentity(request, request.getKey(), day);
    boolean duplicate = decisions.containsKey(identity);
    Decision decision =
        decisions.computeIfAbsent(
            identity,
            _ ->
                new Decision(
                    getFields(request), request.getClient(), decide(request, identity), sequence));
    if (!decision.matches(request) && day == tradingDay) {
      conflicts.add(new Conflict(identity, getFields(request)));
    }
    return decision.matches(request)
        ? answer.setResult(decision.reason(), decision.sequence(), duplicate, resubmitted)
        : answer.setResult(Reason.ID_CONFLICT, sequence, false, resubmitted);
  }

  private boolean wasExecuted(GeneratedRequest request, int day) {
    Decision decision = findDecision(request, day);
    return decision != null && decision.matches(request) && decision.reason() != Reason.DAY_CLOSED;
  }

  private boolean hasConflict(GeneratedRequest request, int day) {
    return conflicts.contains(
        new Conflict(getIdentity(request, request.getKey(), day), getFields(request)));
  }

  private boolean isAmbiguous(GeneratedRequest request) {
    return wasExecuted(request, tradingDay - 1) || hasConflict(request, tradingDay - 1);
  }

  private Answer findExpiry(GeneratedRequest request) {
    if (wasExecuted(request, tradingDay) || isAmbiguous(request)) {
      return null;
    }
    for (int day = tradingDay - 2; day > 0; day--) {
      Decision earlier = findDecision(request, day);
      if ((earlier != null && earlier.fields().equals(getFields(request)))
          || hasConflict(request, day)) {
        return new Answer().setTimes(day, 0).setResult(Reason.DAY_EXPIRED, 0, false, false);
      }
    }
    return null;
  }

  /** Every second sequence number stands for a control record. */
  private long takeSequence(GeneratedRequest request) {
    int partition = getPartition(request.getAccount());
    sequences[partition] += 2;
    return sequences[partition];
  }

  private Decision findDecision(GeneratedRequest request, int day) {
    return decisions.get(getIdentity(request, request.getKey(), day));
  }

  private static List<Object> getFields(GeneratedRequest request) {
    return List.of(request.getType(), request.isBuy(), request.getPrice());
  }

  private Reason decide(GeneratedRequest request, Identity identity) {
    long account = identity.account();
    if (identity.tradingDay() < tradingDay) {
      return Reason.DAY_CLOSED;
    }
    if (!balances.containsKey(account)) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    AccountSnapshot state = queryAccount(account);
    Identity order = getIdentity(request, request.getOrderKey(), tradingDay);
    long amount = request.getAmount();
    return switch (request.getType()) {
      case ORDER -> decideOrder(request, identity, state);
      case CANCEL -> decideCancel(request.getCancelSymbol(), order);
      case FILL -> decideFill(request, order);
      case DEPOSIT -> addAmount(balances, account, amount);
      case WITHDRAWAL ->
          amount <= state.balance() - state.exposure()
              ? addAmount(balances, account, -amount)
              : Reason.INSUFFICIENT_FUNDS;
      case SETTLEMENT ->
          amount <= state.filledExposure()
              ? addAmount(filledExposures, account, -amount)
              : Reason.EXCESS_SETTLEMENT;
      case MASS_CANCEL -> {
        openOrders.keySet().removeIf(open -> open.account() == account);
        yield Reason.OK;
      }
    };
  }

  private static Reason addAmount(Map<Long, Long> amounts, long account, long amount) {
    amounts.merge(account, amount, Math::addExact);
    return Reason.OK;
  }

  private Reason decideCancel(String symbol, Identity identity) {
    Order order = openOrders.get(identity);
    if (order == null) {
      return Reason.UNKNOWN_ORDER;
    }
    if (symbol != null && !symbol.equals(order.symbol())) {
      return Reason.ORDER_MISMATCH;
    }
    openOrders.remove(identity);
    return Reason.OK;
  }

  private Reason decideFill(GeneratedRequest fill, Identity identity) {
    filledExposures.merge(
        identity.account(), fill.getFillQuantity() * fill.getFillPrice(), Math::addExact);
    for (int day = 1; day < tradingDay; day++) {
      Decision earlier = decisions.get(new Identity(day, identity.account(), identity.id()));
      if (earlier != null && earlier.reason() != Reason.DAY_CLOSED) {
        return Reason.LATE_FILL;
      }
    }
    Order order = openOrders.remove(identity);
    if (order != null && order.quantity() > fill.getFillQuantity()) {
      openOrders.put(
          identity,
          new Order(order.symbol(), order.quantity() - fill.getFillQuantity(), order.price()));
    }
    return order == null ? Reason.LATE_FILL : Reason.OK;
  }

  private Reason decideOrder(GeneratedRequest order, Identity identity, AccountSnapshot account) {
    BigInteger value =
        BigInteger.valueOf(order.getQuantity()).multiply(BigInteger.valueOf(order.getPrice()));
    if (value.bitLength() >= Long.SIZE) {
      return Reason.OVERFLOW;
    }
    if (value.longValue() > account.balance() - account.exposure()) {
      return Reason.INSUFFICIENT_FUNDS;
    }
    int partition = getPartition(identity.account());
    if (openOrders.keySet().stream()
            .filter(open -> getPartition(open.account()) == partition)
            .count()
        >= rules.maxOpenOrders()) {
      return Reason.TOO_MANY_OPEN_ORDERS;
    }
    openOrders.put(identity, new Order(order.getSymbol(), order.getQuantity(), order.getPrice()));
    return Reason.OK;
  }

  private Identity getIdentity(GeneratedRequest request, long key, int day) {
    return new Identity(day, request.getAccount(), ids.moveTo(key).toString());
  }

  private int getPartition(long account) {
    return Partitions.getPartition(account, rules.partitionCount());
  }
}

package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.RequestId;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.model.AccountSnapshot;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A correct cluster that knows only what a real one does: field values and string IDs. */
final class ReferenceCluster {
  static final int FIRST_DAY = 20270101;
  private static final int MAX_PARTITION_COUNT = 16;

  private record Identity(int tradingDay, long account, String id) {}

  private record OrderId(long account, String id) {}

  private record Decision(List<Object> fields, String client, Reason reason, long sequence) {
    boolean matches(GeneratedRequest request) {
      return fields.equals(getFields(request))
          && (client == null || request.getClient() == null || client.equals(request.getClient()));
    }
  }

  private record Order(int day, int acceptedDay, String symbol, long quantity, long price) {}

  final List<ControlLog> controls;
  PartitionMap map;
  long undatedIdLimit = Long.MAX_VALUE / 2;
  private final Map<Identity, Decision> decisions = new HashMap<>();
  private final Map<OrderId, Order> openOrders = new HashMap<>();
  private final Map<Long, Long> balances = new HashMap<>();
  private final Map<Long, Long> filledExposures = new HashMap<>();
  private final ClusterRules rules;
  private final RequestId ids;
  private final RequestDays days;
  private final long[] sequences = new long[MAX_PARTITION_COUNT];
  private final long[] undatedIdCounts = new long[MAX_PARTITION_COUNT];
  private int tradingDay = FIRST_DAY - 1;

  /** The accounts after {@code fundedCount} exceed the limit of funded accounts. */
  ReferenceCluster(Workload workload, RequestDays days, ClusterRules rules, int fundedCount) {
    this.rules = rules;
    this.days = days;
    ids = new RequestId(workload);
    map = PartitionMap.createUnsplit(rules.partitionCount());
    controls =
        new ArrayList<>(Stream.generate(ControlLog::new).limit(rules.partitionCount()).toList());
    changeDay(FIRST_DAY);
    for (int account = 1; account <= fundedCount; account++) {
      balances.put((long) account, workload.getFunding(account));
      openOrders.put(new OrderId(account, "earlier run"), new Order(0, 0, "X", 1, 1000));
    }
  }

  int getTradingDay() {
    return tradingDay;
  }

  void changeDay(int newDay) {
    tradingDay = newDay;
    openOrders.replaceAll(
        (_, order) -> new Order(order.day, 0, order.symbol, order.quantity, order.price));
    for (int partition = 0; partition < controls.size(); partition++) {
      controls.get(partition).addDayChange(takeSequence(partition), newDay);
    }
  }

  void splitInHalf(int parent) {
    HashRange range = map.getRange(parent);
    int child = map.getPartitionCount();
    long boundaryHash = range.firstHash() + ((range.lastHash() - range.firstHash()) >>> 1);
    map = map.withSplit(new Split(parent, child, boundaryHash, sequences[parent]));
    sequences[child] = sequences[parent];
    undatedIdCounts[child] = undatedIdCounts[parent];
    controls.add(new ControlLog(controls.get(parent), sequences[parent]));
    takeSequence(parent);
    takeSequence(child);
  }

  void expireOrders() {
    openOrders.values().removeIf(order -> order.acceptedDay == 0 || order.day <= order.acceptedDay);
    for (int partition = 0; partition < controls.size(); partition++) {
      controls.get(partition).addEndOfDay(takeSequence(partition));
    }
  }

  long takeQuerySequence(long account) {
    return takeSequence(getPartition(account));
  }

  AccountSnapshot queryAccount(long account) {
    LongSummaryStatistics orders =
        openOrders.entrySet().stream()
            .filter(order -> order.getKey().account() == account)
            .mapToLong(order -> order.getValue().quantity() * order.getValue().price())
            .summaryStatistics();
    long filled = filledExposures.getOrDefault(account, 0L);
    return new AccountSnapshot(
        balances.getOrDefault(account, 0L), orders.getSum() + filled, filled, orders.getCount());
  }

  /** Returns the decision of a retry, whatever its age, or null. */
  Answer findDecision(GeneratedRequest request, int day) {
    Decision decision = decisions.get(getIdentity(request, day));
    return decision == null || !decision.matches(request)
        ? null
        : new Answer().setResult(decision.reason(), decision.sequence(), true, true);
  }

  Reason queryDecision(GeneratedRequest request) {
    Decision decision = decisions.get(getIdentity(request, days.getTradingDay(request)));
    return decision == null ? Reason.NOT_FOUND : decision.reason();
  }

  Answer submit(GeneratedRequest request, int day, boolean resubmitted) {
    int partition = getPartition(request.getAccount());
    long sequence = takeSequence(partition);
    Answer answer = new Answer();
    if (day != 0 && day < tradingDay - 1) {
      return answer.setResult(Reason.DAY_EXPIRED, 0, false, resubmitted);
    }
    Identity identity = getIdentity(request, day);
    boolean duplicate = decisions.containsKey(identity);
    if (day == 0 && !duplicate) {
      boolean mayUseReserve =
          Set.of(RecordType.CANCEL, RecordType.MASS_CANCEL, RecordType.FILL)
              .contains(request.getType());
      if (undatedIdCounts[partition]
          >= undatedIdLimit + (mayUseReserve ? undatedIdLimit / 16 : 0)) {
        return answer.setResult(Reason.DAY_REQUIRED, sequence, false, resubmitted);
      }
      undatedIdCounts[partition]++;
    }
    Decision decision =
        decisions.computeIfAbsent(
            identity,
            _ ->
                new Decision(
                    getFields(request), request.getClient(), decide(request, day), sequence));
    return decision.matches(request)
        ? answer.setResult(decision.reason(), decision.sequence(), duplicate, resubmitted)
        : answer.setResult(Reason.ID_CONFLICT, sequence, false, resubmitted);
  }

  /** Every second sequence number stands for a record of another client. */
  private long takeSequence(int partition) {
    sequences[partition] += 2;
    controls.get(partition).advanceKnownSequence(sequences[partition]);
    return sequences[partition];
  }

  private static List<Object> getFields(GeneratedRequest request) {
    return List.of(request.getType(), request.isBuy(), request.getPrice());
  }

  private Reason decide(GeneratedRequest request, int day) {
    long account = request.getAccount();
    if (request.getType() == RecordType.ORDER && day != 0 && day < tradingDay) {
      return Reason.DAY_CLOSED;
    }
    if (account > rules.accountCount()) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    if (!balances.containsKey(account)
        && Set.of(RecordType.DEPOSIT, RecordType.FILL).contains(request.getType())) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    AccountSnapshot state = queryAccount(account);
    OrderId order = new OrderId(account, ids.moveTo(request.getOrderKey()).toString());
    long amount = request.getAmount();
    return switch (request.getType()) {
      case ORDER -> decideOrder(request, day, order, state);
      case CANCEL -> decideCancel(request.getCancelSymbol(), day, order);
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
      default -> {
        openOrders.keySet().removeIf(open -> open.account() == account);
        yield Reason.OK;
      }
    };
  }

  private static Reason addAmount(Map<Long, Long> amounts, long account, long amount) {
    amounts.merge(account, amount, Math::addExact);
    return Reason.OK;
  }

  private Reason decideCancel(String symbol, int day, OrderId identity) {
    Order order = openOrders.get(identity);
    if (order == null || (day != 0 && order.day > day)) {
      return Reason.UNKNOWN_ORDER;
    }
    if (symbol != null && !symbol.equals(order.symbol())) {
      return Reason.ORDER_MISMATCH;
    }
    openOrders.remove(identity);
    return Reason.OK;
  }

  private Reason decideFill(GeneratedRequest fill, OrderId identity) {
    filledExposures.merge(
        identity.account(), fill.getFillQuantity() * fill.getFillPrice(), Math::addExact);
    Order order = openOrders.remove(identity);
    if (order != null && order.quantity() > fill.getFillQuantity()) {
      openOrders.put(
          identity,
          new Order(
              order.day,
              order.acceptedDay,
              order.symbol(),
              order.quantity() - fill.getFillQuantity(),
              order.price()));
    }
    if (order == null) {
      return Reason.LATE_FILL;
    }
    return fill.getFillQuantity() > order.quantity() ? Reason.OVERFILL : Reason.OK;
  }

  private Reason decideOrder(
      GeneratedRequest order, int day, OrderId identity, AccountSnapshot account) {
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
    openOrders.put(
        identity,
        new Order(day, tradingDay, order.getSymbol(), order.getQuantity(), order.getPrice()));
    return Reason.OK;
  }

  private Identity getIdentity(GeneratedRequest request, int day) {
    return new Identity(day, request.getAccount(), ids.moveTo(request.getKey()).toString());
  }

  private int getPartition(long account) {
    return map.getPartition(account);
  }
}

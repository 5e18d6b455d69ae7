package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestId;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** A correct cluster that knows only what a real one does: field values and string IDs. */
final class ReferenceCluster {
  private record Identity(int tradingDay, long account, String id) {}

  private record Decision(List<Object> fields, Reason reason, long sequence) {}

  private final Map<Identity, Decision> decisions = new HashMap<>();
  private final Map<Identity, Long> openOrders = new HashMap<>();
  private final Map<Long, Long> balances = new HashMap<>();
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
      openOrders.put(new Identity(tradingDay, account, "earlier run"), 1000L);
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
            .mapToLong(Map.Entry::getValue)
            .summaryStatistics();
    return new AccountSnapshot(balances.get(account), orders.getSum(), orders.getCount());
  }

  Reason queryDecision(GeneratedRequest request, int day) {
    Decision decision = decisions.get(getIdentity(request, request.getKey(), day));
    return decision == null ? Reason.NOT_FOUND : decision.reason();
  }

  Answer submit(GeneratedRequest request, int day, boolean resubmitted) {
    // Every second sequence number stands for a control record.
    int partition = getPartition(request.getAccount());
    sequences[partition] += 2;
    Answer answer = new Answer().setTimes(day, 0);
    if (day < tradingDay - 1) {
      return answer.setResult(Reason.DAY_EXPIRED, 0, false, resubmitted);
    }
    Identity identity = getIdentity(request, request.getKey(), day);
    List<Object> fields = List.of(request.getType(), request.isBuy(), request.getPrice());
    boolean duplicate = decisions.containsKey(identity);
    Decision decision =
        decisions.computeIfAbsent(
            identity, _ -> new Decision(fields, decide(request, identity), sequences[partition]));
    return decision.fields().equals(fields)
        ? answer.setResult(decision.reason(), decision.sequence(), duplicate, resubmitted)
        : answer.setResult(Reason.ID_CONFLICT, sequences[partition], false, resubmitted);
  }

  private Reason decide(GeneratedRequest request, Identity identity) {
    if (identity.tradingDay() < tradingDay) {
      return Reason.DAY_CLOSED;
    }
    if (!balances.containsKey(identity.account())) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    return switch (request.getType()) {
      case ORDER -> decideOrder(request, identity);
      case CANCEL ->
          openOrders.remove(getIdentity(request, request.getOrderKey(), tradingDay)) == null
              ? Reason.UNKNOWN_ORDER
              : Reason.OK;
      case DEPOSIT -> {
        balances.merge(identity.account(), request.getAmount(), Math::addExact);
        yield Reason.OK;
      }
    };
  }

  private Reason decideOrder(GeneratedRequest order, Identity identity) {
    BigInteger value =
        BigInteger.valueOf(order.getQuantity()).multiply(BigInteger.valueOf(order.getPrice()));
    if (value.bitLength() >= Long.SIZE) {
      return Reason.OVERFLOW;
    }
    AccountSnapshot account = queryAccount(identity.account());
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
    openOrders.put(identity, value.longValue());
    return Reason.OK;
  }

  private Identity getIdentity(GeneratedRequest request, long key, int day) {
    return new Identity(day, request.getAccount(), ids.moveTo(key).toString());
  }

  private int getPartition(long account) {
    return Partitions.getPartition(account, rules.partitionCount());
  }
}

package dev.orderpipe.warmup;

import dev.orderpipe.client.AsciiText;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewayConnection;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Rounds of varied requests, each sent when the previous one has been answered. They include rare
 * types and events, because the JVM discards compiled code that reaches a class for the first time.
 */
final class SyntheticTraffic implements Agent {
  private static final int MAX_ROUND_SIZE = 256;
  private static final int MAX_ORDER_AGE = 100_000;
  private static final int ROUNDS_PER_RECONNECT = 100;
  private static final int UNDATED_INTERVAL = 11;
  private static final int BROKERAGE_INTERVAL = 4;
  private static final int ID_DIGITS = 10;
  private static final String UUID_PATTERN = new UUID(0, 0).toString();
  private static final List<String> SYMBOLS = List.of("A", "IBM", "BRK.B", "AAPL  270115C00150000");

  private final List<Gateway> gateways = new ArrayList<>();
  private final List<GatewayConnection> connections = new ArrayList<>();
  private final SyntheticBrokerage brokerage = new SyntheticBrokerage(SYMBOLS);
  private final Gateway operator;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Request request = new Request();
  private final AsciiText id = new AsciiText();
  private final AsciiText orderId = new AsciiText();
  private final byte[] idBytes = new byte[2 * Limits.MAX_ID_LENGTH];
  private long nextNumber;
  private long decidedCount;
  private int pendingCount;
  private int roundCount;

  SyntheticTraffic(Environment environment, PrivatePipeline pipeline) throws IOException {
    connections.add(
        new GatewayConnection(environment, List.of(pipeline.createAccess(Principals.OPERATOR))));
    operator =
        connections
            .getFirst()
            .openGateway(
                Principals.OPERATOR, GatewaySettings.DEFAULT, (_, result) -> countResult(result));
    // The first gateway has its own socket, and the others share one.
    List<ClusterAccess> accesses =
        IntStream.rangeClosed(1, PrivatePipeline.GATEWAY_COUNT)
            .mapToObj(pipeline::createAccess)
            .toList();
    for (List<ClusterAccess> range :
        List.of(accesses.subList(0, 1), accesses.subList(1, accesses.size()))) {
      connections.add(new GatewayConnection(environment, range));
      range.forEach(access -> openGateway(access.principal()));
    }
  }

  long getDecidedCount() {
    return decidedCount;
  }

  @Override
  public int doWork(long nowNs) {
    if (pendingCount == 0) {
      submitRound();
    }
    int workCount = 0;
    for (int i = 0; i < connections.size(); i++) {
      workCount += connections.get(i).doWork(nowNs);
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int i = 0; i < connections.size(); i++) {
      deadlineNs = Math.min(deadlineNs, connections.get(i).getNextDeadlineNs());
    }
    return deadlineNs;
  }

  private void openGateway(int gatewayId) {
    gateways.add(
        connections
            .getLast()
            .openGateway(
                gatewayId,
                GatewaySettings.DEFAULT.withTakeOver(true),
                (_, result) -> countResult(result)));
  }

  private void countResult(Result result) {
    pendingCount--;
    decidedCount += result.getOutcome().isDecision() ? 1 : 0;
  }

  private void submitRound() {
    if (gateways.getLast().isAvailable() && roundCount++ % ROUNDS_PER_RECONNECT == 0) {
      gateways.removeLast().close();
      openGateway(PrivatePipeline.GATEWAY_COUNT);
      Request change =
          new Request()
              .setKeyChange(
                  KeyChange.forGeneration(KeyChange.Action.ACTIVATE, 0), "warm-up", "warm-up");
      pendingCount +=
          operator.isAvailable() && operator.submit(change, /* tag= */ 0) == null ? 1 : 0;
    }
    for (long count = drawLogUniform(MAX_ROUND_SIZE); count > 0; count--) {
      if (random.nextInt(BROKERAGE_INTERVAL) == 0 && operator.isAvailable()) {
        Request content = brokerage.createRequest(operator.getTradingDay(0));
        pendingCount += operator.submit(content, /* tag= */ 0) == null ? 1 : 0;
        continue;
      }
      // An earlier number is a retry, or a conflict if it is a cancel that draws another order.
      long number = random.nextInt(50) == 0 ? drawEarlierNumber() : nextNumber++;
      Gateway gateway = gateways.get(random.nextInt(gateways.size()));
      pendingCount += gateway.submit(createDatedRequest(gateway, number), number) == null ? 1 : 0;
    }
  }

  private Request createDatedRequest(Gateway gateway, long number) {
    int currentDay = gateway.getTradingDay(0);
    return createRequest(number, currentDay).setTradingDay(selectDay(number, currentDay));
  }

  private static int selectDay(long number, int currentDay) {
    return number % UNDATED_INTERVAL == 0 ? Request.UNDATED : currentDay;
  }

  /** Even numbers are orders. The highest account does not exist. */
  private Request createRequest(long number, int currentDay) {
    formatId(number, id, 0);
    if (number % 2 == 0) {
      Side side = number % 4 == 0 ? Side.BUY : Side.SELL;
      return request.setOrder(
          getAccount(number),
          id,
          SYMBOLS.get((int) (number % SYMBOLS.size())),
          side,
          1 + number % 997,
          1 + number % 99_991);
    } else if (number % 21 == 0 || number < 4L * PrivatePipeline.ACCOUNT_COUNT) {
      return request.setDeposit(getAccount(number), id, 100_000_000);
    }
    long orderNumber = drawEarlierNumber() & -2;
    return createRequestForOrder(
        getAccount(orderNumber),
        formatId(orderNumber, orderId, Limits.MAX_ID_LENGTH),
        selectDay(orderNumber, currentDay));
  }

  private Request createRequestForOrder(long account, AsciiText order, int orderDay) {
    return switch (random.nextInt(64)) {
      case 0, 1, 2, 3 ->
          request.setFill(account, id, order, /* quantity= */ 1, /* price= */ 100, orderDay);
      case 4 -> request.setWithdrawal(account, id, /* amount= */ 100);
      case 5 -> request.setSettlement(account, id, /* amount= */ 100);
      case 6 -> request.setMassCancel(account, id);
      case 7 -> request.setAccountQuery(account);
      case 8 -> request.setDecisionQuery(account, order);
      case 9 -> request.setOrderStatusQuery(account, order);
      case 10 ->
          request.setCancel(account, id, order, SYMBOLS.getFirst(), Side.BUY).setClient("warm-up");
      default -> request.setCancel(account, id, order);
    };
  }

  /** Varies the length and the form, because hashing, packing and copying branch on both. */
  private AsciiText formatId(long number, AsciiText target, int offset) {
    int length = ID_DIGITS + (int) (number % (Limits.MAX_ID_LENGTH - ID_DIGITS + 1));
    boolean isUuid = number % 3 == 0;
    length = isUuid ? UUID_PATTERN.length() : length;
    long rest = number;
    for (int i = 0; i < length; i++) {
      if (isUuid ? UUID_PATTERN.charAt(i) == '-' : i == 1 && number % 7 != 0) {
        idBytes[offset + i] = '-';
      } else {
        idBytes[offset + i] = (byte) ('0' + rest % 10);
        rest /= 10;
      }
    }
    return target.wrap(idBytes, offset, length);
  }

  private static long getAccount(long number) {
    return 1 + number / 2 % (PrivatePipeline.ACCOUNT_COUNT + 1);
  }

  private long drawEarlierNumber() {
    return Math.max(0, nextNumber - drawLogUniform(MAX_ORDER_AGE));
  }

  private long drawLogUniform(long max) {
    return (long) Math.pow((double) max, random.nextDouble());
  }
}

package dev.orderpipe.warmup;

import dev.orderpipe.client.AsciiText;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Rounds of varied requests, each sent when the previous one has been answered. */
final class SyntheticTraffic implements Agent {
  private static final int MAX_ROUND_SIZE = 256;
  private static final int MAX_ORDER_AGE = 100_000;
  private static final int ID_DIGITS = 10;
  private static final List<String> SYMBOLS = List.of("A", "IBM", "BRK.B");

  private final List<Gateway> gateways = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Request request = new Request();
  private final AsciiText id = new AsciiText();
  private final AsciiText orderId = new AsciiText();
  private final byte[] idBytes = new byte[2 * Limits.MAX_ID_LENGTH];
  private long nextNumber;
  private long decidedCount;
  private int pendingCount;

  SyntheticTraffic(Environment environment, PrivatePipeline pipeline) throws IOException {
    for (int gatewayId = 1; gatewayId <= PrivatePipeline.GATEWAY_COUNT; gatewayId++) {
      gateways.add(
          new Gateway(
              environment,
              pipeline.createAccess(gatewayId),
              GatewaySettings.DEFAULT,
              (_, result) -> countResult(result)));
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
    for (int i = 0; i < gateways.size(); i++) {
      workCount += gateways.get(i).doWork(nowNs);
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    long deadlineNs = Long.MAX_VALUE;
    for (int i = 0; i < gateways.size(); i++) {
      deadlineNs = Math.min(deadlineNs, gateways.get(i).getNextDeadlineNs());
    }
    return deadlineNs;
  }

  private void countResult(Result result) {
    pendingCount--;
    decidedCount += result.getOutcome().isDecision() ? 1 : 0;
  }

  private void submitRound() {
    for (long count = drawLogUniform(MAX_ROUND_SIZE); count > 0; count--) {
      // An earlier number is a retry, or a conflict if it is a cancel that draws another order.
      long number = random.nextInt(50) == 0 ? drawEarlierNumber() : nextNumber++;
      Gateway gateway = gateways.get(random.nextInt(gateways.size()));
      pendingCount += gateway.submit(createRequest(number), number) == null ? 1 : 0;
    }
  }

  /** Even numbers are orders. The highest account does not exist. */
  private Request createRequest(long number) {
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
    return request.setCancel(
        getAccount(orderNumber), id, formatId(orderNumber, orderId, Limits.MAX_ID_LENGTH));
  }

  /** Varies the length, because hashing and copying have a branch for each remainder. */
  private AsciiText formatId(long number, AsciiText target, int offset) {
    int length = ID_DIGITS + (int) (number % 27);
    long rest = number;
    for (int i = 0; i < length; i++, rest /= 10) {
      idBytes[offset + i] = (byte) ('0' + rest % 10);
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

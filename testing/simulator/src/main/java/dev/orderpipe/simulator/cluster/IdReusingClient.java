package dev.orderpipe.simulator.cluster;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.workload.generator.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Sends what the checked load never does: IDs that recur across types and dates, retries with
 * another date or none, flagged resends, fills with a wrong or no order day, and dates taken from
 * an arbitrary clock, as FIX takes them. The {@code RequestChecker} checks the decisions.
 */
final class IdReusingClient implements Agent {
  private enum Type {
    ORDER,
    CANCEL,
    FILL,
    DEPOSIT,
    MASS_CANCEL,
    DECISION_QUERY
  }

  private record Content(
      Type type, long account, String id, String orderId, int orderDay, int quantity) {}

  private record Attempt(Content content, int day) {}

  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final List<Type> TYPE_MIX =
      List.of(
          Type.ORDER,
          Type.ORDER,
          Type.ORDER,
          Type.CANCEL,
          Type.FILL,
          Type.FILL,
          Type.DEPOSIT,
          Type.DECISION_QUERY);
  private static final int MAX_CLOCK_ERROR_SECONDS = 10 * 86_400;

  private final List<Attempt> attempts = new ArrayList<>();
  private final Request request = new Request();
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final Range accounts;
  private final Gateway gateway;
  private long nextSendNs;

  IdReusingClient(SimulatedProcess process, ClusterAccess access, Range accounts)
      throws IOException {
    this.process = process;
    this.accounts = accounts;
    random = process.getRandom();
    gateway = new Gateway(process, access, GatewaySettings.DEFAULT, this::checkResult);
  }

  void stopRequests() {
    nextSendNs = Long.MAX_VALUE;
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= nextSendNs) {
      nextSendNs = nowNs + INTERVAL_NS;
      Attempt attempt = attempts.isEmpty() || random.nextBoolean() ? drawNewAttempt() : drawRetry();
      if (gateway.submit(createRequest(attempt), attempts.size()) == null) {
        attempts.add(attempt);
      }
    }
    return gateway.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(nextSendNs, gateway.getNextDeadlineNs());
  }

  private Attempt drawNewAttempt() {
    long account = random.nextInt(accounts.first(), accounts.last() + 1);
    String newId = "R-" + attempts.size();
    if (attempts.isEmpty()) {
      return new Attempt(new Content(Type.DEPOSIT, account, newId, newId, 0, 1), drawDay(account));
    }
    // The uniform draw reaches the open orders of dropped dates.
    Attempt order =
        random.nextInt(3) == 0 ? Draws.drawElement(random, attempts) : drawEarlierAttempt();
    Type type = random.nextInt(200) == 0 ? Type.MASS_CANCEL : Draws.drawElement(random, TYPE_MIX);
    account = type == Type.CANCEL || type == Type.FILL ? order.content.account : account;
    boolean reusesId = type == Type.DECISION_QUERY || random.nextInt(4) == 0;
    int orderDay =
        switch (random.nextInt(type == Type.FILL ? 6 : 3)) {
          case 0 -> drawDay(account);
          case 1 -> Request.UNDATED;
          default -> order.day;
        };
    return new Attempt(
        new Content(
            type,
            account,
            reusesId ? drawEarlierAttempt().content.id : newId,
            order.content.id,
            orderDay,
            random.nextInt(1, 4)),
        drawDay(account));
  }

  private Attempt drawRetry() {
    Attempt earlier = drawEarlierAttempt();
    return switch (random.nextInt(4)) {
      case 0 -> new Attempt(earlier.content, Request.UNDATED);
      case 1 -> new Attempt(earlier.content, drawDay(earlier.content.account));
      default -> earlier;
    };
  }

  private Attempt drawEarlierAttempt() {
    return attempts.get(attempts.size() - Draws.drawLogUniform(random, 1, attempts.size()));
  }

  private int drawDay(long account) {
    TradingCalendar calendar = gateway.getCalendar(gateway.getPartition(account));
    if (calendar == null) {
      return Request.UNDATED;
    }
    long clockSeconds =
        TimeUnit.MICROSECONDS.toSeconds(process.getClock().getEpochMicros())
            + (random.nextBoolean() ? 1L : -1L)
                * Draws.drawLogUniform(random, 1, MAX_CLOCK_ERROR_SECONDS);
    return switch (random.nextInt(8)) {
      case 0, 1 -> Request.UNDATED;
      case 2 -> calendar.findDayOfSecond(clockSeconds);
      case 3 -> TradingDays.fromEpochDay(TradingDays.toEpochDay(calendar.getCurrentDay()) + 1);
      default -> calendar.getCurrentDay();
    };
  }

  private Request createRequest(Attempt attempt) {
    Content content = attempt.content;
    long account = content.account;
    Request created =
        switch (content.type) {
          case ORDER ->
              request.setOrder(
                  account, content.id, "IBM", Side.BUY, content.quantity, /* price= */ 1);
          case CANCEL ->
              request.setCancel(
                  account,
                  content.id,
                  content.orderId,
                  random.nextInt(4) == 0 ? "IBM" : null,
                  null);
          case FILL ->
              request.setFill(
                  account,
                  content.id,
                  content.orderId,
                  content.quantity,
                  /* price= */ 1,
                  content.orderDay);
          case DEPOSIT -> request.setDeposit(account, content.id, 1000L * content.quantity);
          case MASS_CANCEL -> request.setMassCancel(account, content.id);
          case DECISION_QUERY -> request.setDecisionQuery(account, content.id);
        };
    if (random.nextInt(8) == 0) {
      created.setClient(random.nextBoolean() ? "desk-a" : "desk-b");
    }
    return created.setTradingDay(attempt.day).setPossibleResend(random.nextInt(3) == 0);
  }

  private void checkResult(long index, Result result) {
    Attempt attempt = attempts.get((int) index);
    if (result.getTradingDay() != attempt.day) {
      throw new CheckFailure(IdReusingClient.class, attempt + " got " + result);
    }
  }
}

package dev.orderpipe.simulator.trading;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.simulator.cluster.Draws;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random operator commands. Most lift a restriction, so that orders reach the later checks. */
final class CommandDraws {
  enum Kind {
    KILL_SWITCH,
    ORDER_LIMIT,
    INSTRUMENT,
    EXPOSURE_LIMIT,
    THROTTLE,
    VENUE_CONFIRMATION,
    MAX_PRICE_AGE
  }

  /** The last is never listed. */
  static final List<String> SYMBOLS =
      List.of("IBM", "BRK/B", "BCpC", "600519.SS", "AAPL  270115C00150000", "bcpc");

  static final List<String> CLIENTS = List.of("alpha", "beta", "desk-a");

  private static final String OPERATOR = "simulator";
  private static final String CAUSE = "random command";
  private static final int GATEWAY_COUNT = 3;

  private final RandomGenerator random;
  private final ValueDraws values;

  CommandDraws(RandomGenerator random, ValueDraws values) {
    this.random = random;
    this.values = values;
  }

  /** Makes {@code target} a command for the partition of {@code account}. */
  Request drawCommand(Kind kind, Request target, long account, int partition) {
    return switch (kind) {
      case KILL_SWITCH -> drawKillSwitch(target, account, partition);
      case ORDER_LIMIT ->
          random.nextBoolean()
              ? drawOrderLimit(target, account)
              : drawOrderLimit(target, 0).setPartition(partition);
      case INSTRUMENT -> drawInstrument(target).setPartition(partition);
      case EXPOSURE_LIMIT -> {
        long group = AccountIds.getGroup(account);
        target.setExposureLimit(
            group,
            random.nextBoolean() ? Request.UNLIMITED : values.drawAmount(group == 0 ? 100 : 20),
            OPERATOR,
            CAUSE);
        yield group == AccountIds.NO_GROUP ? target.setPartition(partition) : target;
      }
      case THROTTLE ->
          target
              .setThrottle(Draws.drawElement(random, CLIENTS), random.nextInt(20), OPERATOR, CAUSE)
              .setPartition(partition);
      case VENUE_CONFIRMATION ->
          target
              .setVenueConfirmation(random.nextBoolean(), OPERATOR, CAUSE)
              .setPartition(partition);
      case MAX_PRICE_AGE ->
          target
              .setMaxPriceAge(Duration.ofMillis(250L * random.nextInt(12)), OPERATOR, CAUSE)
              .setPartition(partition);
    };
  }

  private Request drawKillSwitch(Request target, long account, int partition) {
    boolean isEngaged = random.nextInt(6) == 0;
    boolean cancelsOrders = isEngaged && random.nextBoolean();
    return switch (random.nextInt(4)) {
      case 0 ->
          target.setKillSwitch(
              KillScope.ACCOUNT, account, isEngaged, cancelsOrders, OPERATOR, CAUSE);
      case 1 ->
          target
              .setKillSwitch(KillScope.FIRM, 0, isEngaged, cancelsOrders, OPERATOR, CAUSE)
              .setPartition(partition);
      case 2 ->
          target
              .setKillSwitch(
                  KillScope.GATEWAY,
                  random.nextInt(1, GATEWAY_COUNT + 1),
                  isEngaged,
                  OPERATOR,
                  CAUSE)
              .setPartition(partition);
      default ->
          target
              .setClientKillSwitch(
                  Draws.drawElement(random, CLIENTS), isEngaged, cancelsOrders, OPERATOR, CAUSE)
              .setPartition(partition);
    };
  }

  private Request drawOrderLimit(Request target, long account) {
    return target.setOrderLimit(
        account,
        drawLimit(values.drawWholeQuantity()),
        drawLimit(values.drawAmount(1)),
        (int)
            drawLimit(
                Draws.drawElement(
                    random, List.of(1, 333, 2500, 5000, 10_000, 20_000, (int) Short.MAX_VALUE))),
        (int) drawLimit(random.nextInt(1, 3)),
        OPERATOR,
        CAUSE);
  }

  private long drawLimit(long limit) {
    return Draws.drawElement(random, List.of(0L, (long) Request.UNCHANGED, limit));
  }

  private Request drawInstrument(Request target) {
    InstrumentStatus status =
        switch (random.nextInt(12)) {
          case 0 -> InstrumentStatus.HALTED;
          case 1 -> InstrumentStatus.RESTRICTED;
          default -> InstrumentStatus.ACTIVE;
        };
    return target.setInstrument(
        SYMBOLS.get(random.nextInt(SYMBOLS.size() - 1)),
        status,
        values.drawMultiplier(),
        /* isShortable= */ random.nextInt(5) != 0,
        random.nextBoolean() ? 0 : values.drawPrice(),
        OPERATOR,
        CAUSE);
  }
}

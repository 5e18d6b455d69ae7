package dev.orderpipe.workload.model;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What operators and market data have set in one partition, apart from an account's controls. */
public final class ModelControls {
  private static final long DEFAULT_MAX_PRICE_AGE_MICROS = 300_000_000;
  private static final long WINDOW_MICROS = 1_000_000;
  private static final int UNCHANGED = -1;

  /** The accepted requests that count toward a limit per second. */
  private static final class Window {
    long startMicros;
    long count;

    long getCount(long timeMicros) {
      return timeMicros >= startMicros && timeMicros - startMicros < WINDOW_MICROS ? count : 0;
    }

    Window copy() {
      Window copy = new Window();
      copy.startMicros = startMicros;
      copy.count = count;
      return copy;
    }

    void countRequest(long timeMicros) {
      count = getCount(timeMicros) + 1;
      startMicros = count == 1 ? timeMicros : startMicros;
    }
  }

  private record Throttle(int ordersPerSecond, Window window) {}

  private record OrderValues(long account, String symbol, Side side, long quantity, long limit) {
    static OrderValues of(ModelOrder order, RequestValues request) {
      return new OrderValues(
          request.account, order.symbol.name, order.side, request.quantity, request.priceOrAmount);
    }
  }

  final ExposureTotal firmExposure = new ExposureTotal();
  final Set<Integer> killedGateways = new HashSet<>();
  final Set<String> killedClients = new HashSet<>();
  boolean isFirmKilled;
  boolean requiresConfirmation;

  private final Map<String, ModelSymbol> symbols = new HashMap<>();
  private final Map<Long, ExposureTotal> groups = new HashMap<>();
  private final Map<String, Throttle> throttles = new HashMap<>();
  private final Map<OrderValues, Window> duplicateWindows = new HashMap<>();
  private ModelLimits firmLimits = ModelLimits.NONE;
  private long maxPriceAgeMicros = DEFAULT_MAX_PRICE_AGE_MICROS;
  private boolean hasInstruments;
  private @Nullable Boolean assumedDuplicate;

  ModelControls() {}

  /** A status of {@code NULL_VAL}, or a value of -1, leaves that property unchanged. */
  public void listInstrument(String name, InstrumentStatus status, int multiplier, int shortable) {
    ModelSymbol symbol = getSymbol(name);
    symbol.isListed = true;
    symbol.status = status == InstrumentStatus.NULL_VAL ? symbol.status : status;
    symbol.multiplier = multiplier == UNCHANGED ? symbol.multiplier : multiplier;
    symbol.isShortable = shortable == UNCHANGED ? symbol.isShortable : shortable != 0;
    hasInstruments = true;
  }

  public void setReferencePrice(String name, long price, long timeMicros) {
    ModelSymbol symbol = getSymbol(name);
    symbol.referencePrice = price;
    symbol.referenceTimeMicros = timeMicros;
  }

  /** 0 selects the default. */
  public void setMaxPriceAge(int milliseconds) {
    maxPriceAgeMicros = milliseconds == 0 ? DEFAULT_MAX_PRICE_AGE_MICROS : milliseconds * 1000L;
  }

  /** {@code account} is null for the firm. A value of -1 leaves its limit unchanged. */
  public void setOrderLimits(@Nullable ModelAccount account, ModelLimits limits) {
    if (account == null) {
      firmLimits = limits.fillFrom(firmLimits, UNCHANGED);
    } else {
      account.limits = limits.fillFrom(account.limits, UNCHANGED);
    }
  }

  /** {@code group} is 0 for the partition's budget. An {@code amount} of -1 removes the limit. */
  public void setExposureLimit(long group, long amount) {
    (group == AccountIds.NO_GROUP ? firmExposure : getGroup(group)).limit = amount;
  }

  /** 0 removes the throttle. */
  public void setThrottle(String client, int ordersPerSecond) {
    throttles.compute(
        client,
        (_, _) -> ordersPerSecond == 0 ? null : new Throttle(ordersPerSecond, new Window()));
  }

  /** Unless it is null, {@code isDuplicate} replaces the windows of duplicates from now on. */
  public void assumeDuplicate(@Nullable Boolean isDuplicate) {
    assumedDuplicate = isDuplicate;
  }

  public void setVenueConfirmation(boolean isEnabled) {
    requiresConfirmation = isEnabled;
  }

  public boolean requiresConfirmation() {
    return requiresConfirmation;
  }

  /** Returns 0 if there is none. */
  public long getReferencePrice(String symbol) {
    return getSymbol(symbol).referencePrice;
  }

  public int getMultiplier(String symbol) {
    return getSymbol(symbol).multiplier;
  }

  /** Takes the controls of the partition that this one is split from, except the firm's budget. */
  void inheritControls(ModelControls parent) {
    killedGateways.addAll(parent.killedGateways);
    killedClients.addAll(parent.killedClients);
    isFirmKilled = parent.isFirmKilled;
    requiresConfirmation = parent.requiresConfirmation;
    parent.symbols.forEach((name, symbol) -> symbols.put(name, symbol.copy()));
    groups.putAll(parent.groups); // Only one of the two partitions uses each total.
    parent.throttles.forEach(
        (client, throttle) ->
            throttles.put(client, new Throttle(throttle.ordersPerSecond, throttle.window.copy())));
    duplicateWindows.putAll(parent.duplicateWindows);
    firmLimits = parent.firmLimits;
    maxPriceAgeMicros = parent.maxPriceAgeMicros;
    hasInstruments = parent.hasInstruments;
    assumedDuplicate = parent.assumedDuplicate;
  }

  boolean hasInstruments() {
    return hasInstruments;
  }

  @Nullable ModelSymbol findSymbol(@Nullable String name) {
    return symbols.get(name);
  }

  ModelSymbol getSymbol(String name) {
    ModelSymbol symbol = symbols.get(name);
    if (symbol == null) {
      symbol = new ModelSymbol(name, symbols.size());
      symbols.put(name, symbol);
    }
    return symbol;
  }

  /** The accounts without a group share one that never has a limit. */
  ExposureTotal getGroup(long group) {
    return groups.computeIfAbsent(group, _ -> new ExposureTotal());
  }

  ModelLimits getLimits(ModelAccount account) {
    return account.limits.equals(ModelLimits.NONE)
        ? firmLimits
        : account.limits.fillFrom(firmLimits, 0);
  }

  /** Checks 5 to 10 of the order or replace {@code request} of {@code order}. */
  Reason checkPermission(RequestValues request, ModelOrder order, int collarBasisPoints) {
    ModelSymbol symbol = order.symbol;
    if (isKilled(request, order.account)) {
      return Reason.KILL_SWITCH;
    } else if (hasInstruments && !symbol.isListed) {
      return Reason.UNKNOWN_SYMBOL;
    } else if (symbol.status != InstrumentStatus.ACTIVE) {
      return symbol.status == InstrumentStatus.HALTED
          ? Reason.HALTED_SYMBOL
          : Reason.RESTRICTED_SYMBOL;
    } else if (order.side == Side.SELL_SHORT
        && (symbol.isListed ? !symbol.isShortable : order.account.isCash)) {
      return Reason.NOT_SHORTABLE;
    } else if (order.side == Side.SELL_SHORT
        && order.account.isCash
        && symbol.referencePrice == 0) {
      return Reason.NO_REFERENCE_PRICE;
    } else if (request.priceOrAmount == 0) {
      if (symbol.referencePrice == 0
          || request.timeMicros - symbol.referenceTimeMicros > maxPriceAgeMicros) {
        return Reason.NO_REFERENCE_PRICE;
      }
      return collarBasisPoints == 0 ? Reason.COLLAR_REQUIRED : Reason.OK;
    }
    return collarBasisPoints == 0
            || symbol.referencePrice == 0
            || ExactMath.isWithinCollar(
                request.priceOrAmount, symbol.referencePrice, collarBasisPoints)
        ? Reason.OK
        : Reason.PRICE_COLLAR;
  }

  /** Checks 13 and 14. */
  Reason checkRates(RequestValues request, ModelOrder order, int maxDuplicates) {
    Window duplicates =
        maxDuplicates == 0 ? null : duplicateWindows.get(OrderValues.of(order, request));
    boolean isDuplicate =
        duplicates != null && duplicates.getCount(request.timeMicros) >= maxDuplicates;
    if (maxDuplicates != 0 && Objects.requireNonNullElse(assumedDuplicate, isDuplicate)) {
      return Reason.DUPLICATE_ORDER;
    }
    Throttle throttle = throttles.get(request.client);
    return throttle != null
            && throttle.window.getCount(request.timeMicros) >= throttle.ordersPerSecond
        ? Reason.THROTTLED
        : Reason.OK;
  }

  void countAcceptedRequest(RequestValues request, ModelOrder order) {
    if (getLimits(order.account).maxDuplicates() != 0) {
      duplicateWindows
          .computeIfAbsent(OrderValues.of(order, request), _ -> new Window())
          .countRequest(request.timeMicros);
    }
    Throttle throttle = throttles.get(request.client);
    if (throttle != null) {
      throttle.window.countRequest(request.timeMicros);
    }
  }

  private boolean isKilled(RequestValues request, ModelAccount account) {
    return isFirmKilled
        || account.isKilled
        || killedClients.contains(request.client)
        || (!killedGateways.isEmpty() && killedGateways.contains(request.gatewayId));
  }
}

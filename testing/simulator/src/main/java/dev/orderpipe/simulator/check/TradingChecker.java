package dev.orderpipe.simulator.check;

import dev.orderpipe.nextbuild.NextBuild;
import dev.orderpipe.nextbuild.NextVersionMachine;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.model.AccountSnapshot;
import dev.orderpipe.workload.model.BrokerModel;
import dev.orderpipe.workload.model.ModelAccount;
import dev.orderpipe.workload.model.ModelOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the decision of every logged request whose key is new with that of a {@link
 * BrokerModel}.
 */
public final class TradingChecker {
  /** What the log adds to a request. */
  record Origin(int sessionId, long timeMicros, int formatVersion) {
    /** Applies the one rule that the build of the upgrade tests changes. */
    Reason convertReason(Reason reason) {
      boolean hasNewRule = formatVersion == NextBuild.VERSION && !Sessions.isGateway(sessionId);
      return hasNewRule && reason == NextVersionMachine.OLD_REASON
          ? NextVersionMachine.NEW_REASON
          : reason;
    }
  }

  /** One name of an open order. {@code order} is valid until the next decision. */
  public record OrderName(String id, int epochDay, ModelOrder order) {}

  private record Id(long account, String text) {}

  private static final Logger LOG = LoggerFactory.getLogger(TradingChecker.class);

  /** In millionths, and at the edge of the widest collar, this nearly fills 64 bits. */
  private static final double MIN_EXTREME_OPERAND = 2e12;

  private final BrokerModel model = new BrokerModel();
  private final RequestValues values = new RequestValues();
  private final Map<Id, Long> keysById = new HashMap<>();
  private final List<String> textsByKey = new ArrayList<>();
  private final SortedMap<String, Long> decisionCounts = new TreeMap<>();
  private final FillTotalsModel fills = new FillTotalsModel();
  private final TableBounds tables = new TableBounds();

  private long previousTimeMicros;
  private long revisitEndMicros;

  TradingChecker() {
    model.setCloseListener(fills::closeOrder);
  }

  public BrokerModel getModel() {
    return model;
  }

  /** Returns how often each type got each reason, on each type of account. */
  public SortedMap<String, Long> getDecisionCounts() {
    return decisionCounts;
  }

  public List<OrderName> listOrderNames(long account) {
    return model.getAccount(account).listOpenOrders().stream()
        .flatMap(
            order ->
                order.listNameKeys().stream()
                    .map(
                        key ->
                            new OrderName(
                                textsByKey.get(Math.toIntExact(key)),
                                order.getNameDay(key),
                                order)))
        .toList();
  }

  FillTotalsModel getFills() {
    return fills;
  }

  TableBounds getTables() {
    return tables;
  }

  /** Returns the order with that name, of any date if {@code day} is 0. */
  @Nullable ModelOrder findOrder(long account, String id, int day) {
    return model.findOpenOrder(assignKey(account, id), day);
  }

  boolean isOpen(long account, String id, int day) {
    return findOrder(account, id, day) != null;
  }

  void checkDecision(LoggedRequest request, Origin origin, Reason reason) {
    ModelAccount account = model.getAccount(request.account());
    AccountSnapshot before = account.getSnapshot();
    String accountType = account.isCash() ? "cash" : "credit";
    if ((reason == Reason.OVERFLOW || reason == Reason.PRICE_COLLAR)
        && hasExtremeOperand(request, account, reason)) {
      decisionCounts.merge("unchecked_" + reason, 1L, Long::sum);
      return;
    }
    copyValues(request, origin);
    tables.observeRequest(values);
    Reason tableState = tables.mayBeFull(reason) && !isCoveredFill(request) ? reason : Reason.OK;
    if (request.type() == RecordType.ORDER
        && tableState == Reason.OK
        && model.getOpenOrderCount() >= tables.maxOpenOrders) {
      tableState = Reason.TOO_MANY_OPEN_ORDERS;
    }
    if (reason.outcome() == Outcome.ACCEPTED) {
      fills.observeRequest(values, model.resolveName(values), model.findNamedOrder(values));
    }
    model
        .getControls()
        .assumeDuplicate(
            mayRevisitWindow(origin.timeMicros) ? reason == Reason.DUPLICATE_ORDER : null);
    boolean isOrder = request.type() == RecordType.ORDER || request.type() == RecordType.REPLACE;
    Reason expected =
        isOrder || tableState == Reason.OK
            ? model.applyRequest(values, account, tableState)
            : tableState;
    LOG.debug("{} got {}", request, reason);
    if (reason != origin.convertReason(expected)) {
      throw new CheckFailure(
          TradingChecker.class,
          "%s got %s, expected %s. The %s account was %s, and the model now has %s and %s"
              .formatted(
                  request,
                  reason,
                  expected,
                  accountType,
                  before,
                  account.listPositions(),
                  findOrder(
                      request.account(),
                      request.type().hasOrderId() ? request.orderId() : request.id(),
                      0)));
    }
    decisionCounts.merge(
        accountType + "_" + request.type().name().toLowerCase(Locale.ROOT) + "_" + reason,
        1L,
        Long::sum);
  }

  /**
   * The stage may reject these if an intermediate result does not fit, although the exact one
   * would.
   */
  private boolean hasExtremeOperand(LoggedRequest request, ModelAccount account, Reason reason) {
    if (request.quantity() == 0 || request.type() == RecordType.SET_POSITION) {
      return false;
    }
    ModelOrder order = findOrder(request.account(), request.orderId(), 0);
    String symbol = order == null ? request.symbol() : order.getState().symbol();
    int multiplier = model.getControls().getMultiplier(symbol);
    double quantity = Quantities.toDecimal(request.quantity()).doubleValue();
    double price = Prices.toDecimal(request.priceOrAmount()).doubleValue() * multiplier;
    double referencePrice =
        Prices.toDecimal(model.getControls().getReferencePrice(symbol)).doubleValue() * multiplier;
    if (reason == Reason.PRICE_COLLAR) {
      return Math.max(price, referencePrice) >= MIN_EXTREME_OPERAND;
    }
    boolean mayCover =
        account.isCash() && (request.side() == Side.BUY || request.type() == RecordType.REPLACE);
    long collateral = mayCover ? account.getSnapshot().filledExposure() : 0;
    return DoubleStream.of(
            quantity,
            Quantities.toDecimal(order == null ? 0 : order.getState().openQuantity()).doubleValue(),
            Quantities.toDecimal(order == null ? 0 : order.getState().filledQuantity())
                .doubleValue(),
            price,
            // The totals of the group and the partition must fit too.
            quantity * price,
            referencePrice,
            // The credit of the smallest short position.
            Prices.toDecimal(collateral).doubleValue() * 1e6)
        .anyMatch(operand -> operand >= MIN_EXTREME_OPERAND);
  }

  /**
   * Returns whether the clock has stepped back, so that an ended window may or may not hold again.
   */
  private boolean mayRevisitWindow(long timeMicros) {
    if (timeMicros < previousTimeMicros) {
      revisitEndMicros =
          Math.max(revisitEndMicros, previousTimeMicros + TimeUnit.SECONDS.toMicros(2));
    }
    previousTimeMicros = timeMicros;
    return timeMicros < revisitEndMicros;
  }

  /** An order has reserved every row that a fill within its open quantity needs. */
  private boolean isCoveredFill(LoggedRequest request) {
    ModelOrder order = model.findNamedOrder(values);
    return request.type() == RecordType.FILL
        && order != null
        && Quantities.compare(request.quantity(), order.getState().openQuantity()) <= 0;
  }

  private void copyValues(LoggedRequest request, Origin origin) {
    values.reset(request.type(), request.account());
    values.key = assignKey(request.account(), request.id());
    values.orderKey = assignKey(request.account(), request.orderId());
    values.day = request.day();
    values.orderDay = request.orderDay();
    values.symbol = request.symbol().isEmpty() ? null : request.symbol();
    values.side = request.side();
    values.quantity = request.quantity();
    values.priceOrAmount = request.priceOrAmount();
    values.variant = request.variant();
    values.client = request.client().isEmpty() ? null : request.client();
    values.gatewayId = origin.sessionId;
    values.sequence = request.sequence();
    values.timeMicros = origin.timeMicros;
  }

  long assignKey(long account, String id) {
    return keysById.computeIfAbsent(
        new Id(account, id),
        _ -> {
          textsByKey.add(id);
          return textsByKey.size() - 1L;
        });
  }
}

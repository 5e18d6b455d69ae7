package dev.orderpipe.simulator.trading;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestFields;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.simulator.check.QueryChecker;
import dev.orderpipe.simulator.check.RequestChecker;
import dev.orderpipe.simulator.check.TradingChecker;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.model.AccountSnapshot;
import dev.orderpipe.workload.model.BrokerModel;
import dev.orderpipe.workload.model.ModelAccount;
import dev.orderpipe.workload.model.ModelOrder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random requests of every type on a few accounts. Each seed omits some kinds and weights the
 * others anew. Requests mostly name the orders that the model has open, and sometimes get a detail
 * wrong.
 */
public final class RequestDraws {
  /** What the draws need to know about the partition of an account. */
  public record Partition(int index, RequestChecker checker, int epochDay) {}

  private record Attempt(RequestValues values, String id, @Nullable String orderId) {}

  private record Choice(double weight, Function<Partition, Request> draw) {}

  private static final int MAX_PLAIN_REQUEST_COUNT = 3000;
  private static final List<String> NAMED_ACCOUNTS =
      List.of("ACME:1", "ACME:2", "ACME:X:3", "B.2:A", "5DB-10042-1", "ZZZZZZZZZZ:Z");

  private final List<Choice> choices = new ArrayList<>();
  private final List<Attempt> attempts = new ArrayList<>();
  private final Map<Long, List<Attempt>> fillsByAccount = new HashMap<>();
  private final Request request = new Request();
  private final RandomGenerator random;
  private final ValueDraws values;
  private final List<Long> accounts;
  private final List<String> symbols;
  private final double errorShare;
  private final double undatedShare;
  private final double cashShare;

  /** So many requests precede the first control, price or replace, for a stage's shortcuts. */
  private final int plainRequestCount;

  private double totalWeight;
  private long account;

  /** {@code numberedAccounts} should include one that does not exist. */
  public RequestDraws(RandomGenerator random, List<Long> numberedAccounts) {
    this.random = random;
    values = new ValueDraws(random);
    accounts =
        Stream.concat(NAMED_ACCOUNTS.stream().map(AccountIds::parse), numberedAccounts.stream())
            .toList();
    symbols =
        CommandDraws.SYMBOLS.subList(
            random.nextInt(CommandDraws.SYMBOLS.size() - 1), CommandDraws.SYMBOLS.size());
    plainRequestCount = random.nextInt(4) == 0 ? random.nextInt(MAX_PLAIN_REQUEST_COUNT) : 0;
    cashShare = plainRequestCount == 0 ? 0.75 : random.nextInt(2) * 0.5;
    errorShare = random.nextDouble(0.15);
    undatedShare = random.nextBoolean() ? 0 : random.nextDouble();
    addFixedChoice(30, this::drawOrder);
    addRequestChoices();
    CommandDraws commands = new CommandDraws(random, values);
    for (CommandDraws.Kind kind : CommandDraws.Kind.values()) {
      addChoice(
          kind == CommandDraws.Kind.INSTRUMENT ? 4 : 1,
          partition -> commands.drawCommand(kind, request, account, partition.index));
    }
  }

  /** Returns a request for the operator's session. It is valid until the next call. */
  public Request drawRequest(LongFunction<Partition> partitionsByAccount) {
    if (account == 0 || random.nextInt(4) == 0) {
      account = Draws.drawElement(random, accounts);
    }
    Partition partition = partitionsByAccount.apply(account);
    BrokerModel model = partition.checker.getTradingChecker().getModel();
    if (!model.exists(model.getAccount(account)) && random.nextInt(3) == 0) {
      return drawOpening(partition);
    }
    while (true) {
      Request drawn = drawChoice().draw.apply(partition);
      if (attempts.size() >= plainRequestCount || isPlain(drawn.getType())) {
        return drawn;
      }
    }
  }

  private static boolean isPlain(RecordType type) {
    return type.getSender() == RecordType.Sender.CLIENT
        && type != RecordType.REFERENCE_PRICE
        && type != RecordType.REPLACE;
  }

  private Choice drawChoice() {
    double rest = random.nextDouble(totalWeight);
    int index = 0;
    for (; index < choices.size() - 1 && rest >= choices.get(index).weight; index++) {
      rest -= choices.get(index).weight;
    }
    return choices.get(index);
  }

  private void addRequestChoices() {
    Map<RecordType, Integer> weights =
        new EnumMap<>(
            Map.of(
                RecordType.CANCEL,
                8,
                RecordType.REPLACE,
                12,
                RecordType.FILL,
                20,
                RecordType.BUST,
                4,
                RecordType.VENUE_CANCEL,
                6,
                RecordType.VENUE_REPLACE,
                8,
                RecordType.VENUE_REJECT,
                6));
    weights.forEach(
        (type, weight) -> addChoice(weight, partition -> drawOrderEvent(type, partition)));
    for (RecordType type :
        List.of(
            RecordType.DEPOSIT,
            RecordType.WITHDRAWAL,
            RecordType.SETTLEMENT,
            RecordType.SET_BALANCE)) {
      addChoice(2, partition -> drawTransfer(type, partition));
    }
    addChoice(1, partition -> sendNew(createValues(RecordType.MASS_CANCEL, partition), null));
    addChoice(1, this::drawOpening);
    addChoice(1, this::drawStatus);
    addChoice(4, this::drawPosition);
    addChoice(
        5,
        partition ->
            request
                .setReferencePrice(drawSymbol(), values.drawPrice())
                .setPartition(partition.index));
    addChoice(2, this::drawRetry);
    addFixedChoice(30, this::drawQuery);
  }

  private void addChoice(double meanWeight, Function<Partition, Request> draw) {
    if (random.nextInt(5) != 0) {
      addFixedChoice(meanWeight * random.nextDouble(2), draw);
    }
  }

  private void addFixedChoice(double weight, Function<Partition, Request> draw) {
    choices.add(new Choice(weight, draw));
    totalWeight += weight;
  }

  private Request drawOrder(Partition partition) {
    if (getModelAccount(partition).getBalance() <= 0 && random.nextBoolean()) {
      return drawTransfer(RecordType.SET_BALANCE, partition);
    }
    RequestValues order = createValues(RecordType.ORDER, partition);
    boolean isMarket = random.nextInt(8) == 0;
    order.symbol = drawSymbol();
    order.side = drawSide();
    order.quantity = values.drawQuantity();
    order.priceOrAmount = isMarket ? 0 : values.drawPrice();
    order.variant =
        RequestVariants.encodeOrder(
            isMarket ? OrderType.MARKET : OrderType.LIMIT,
            Draws.drawElement(random, List.of(TimeInForce.values())));
    RequestValues earlier = attempts.isEmpty() ? order : drawEarlierAttempt().values;
    if (earlier.type == RecordType.ORDER && random.nextInt(4) == 0) {
      order.symbol = earlier.symbol;
      order.side = earlier.side;
      order.quantity = earlier.quantity;
      order.priceOrAmount = earlier.priceOrAmount;
      order.variant = earlier.variant;
    }
    return sendNew(order, null);
  }

  private Request drawOrderEvent(RecordType type, Partition partition) {
    RequestValues event = createValues(type, partition);
    List<Attempt> fills = fillsByAccount.computeIfAbsent(account, _ -> new ArrayList<>());
    if (type == RecordType.BUST && !fills.isEmpty() && random.nextBoolean()) {
      return repeatFill(
          event, fills.get(fills.size() - Draws.drawLogUniform(random, 1, fills.size())));
    } else if (type == RecordType.FILL && !fills.isEmpty() && random.nextInt(10) == 0) {
      return repeatFill(event, fills.getLast());
    }
    List<TradingChecker.OrderName> names =
        partition.checker.getTradingChecker().listOrderNames(account);
    ModelOrder.State order = null;
    Attempt earlier = attempts.isEmpty() ? new Attempt(event, "none", null) : drawEarlierAttempt();
    String orderId = Objects.requireNonNullElse(earlier.orderId, earlier.id);
    event.orderDay = drawDay(partition);
    if (!names.isEmpty() && !isError()) {
      TradingChecker.OrderName name = Draws.drawElement(random, names);
      order = name.order().getState();
      orderId = name.id();
      event.orderDay = isError() ? event.orderDay : TradingDays.fromEpochDay(name.epochDay());
    }
    event.orderDay = type.isVenueEvent() || random.nextBoolean() ? event.orderDay : Request.UNDATED;
    if (type.allowsField(RequestFields.SYMBOL)) {
      boolean isWrong = order == null || isError();
      event.symbol =
          random.nextInt(4) == 0 ? null : order == null || isWrong ? drawSymbol() : order.symbol();
      event.side =
          random.nextInt(4) == 0
              ? Side.NULL_VAL
              : order == null || isWrong ? drawSide() : order.side();
    }
    if (type.allowsField(RequestFields.QUANTITY)) {
      long exactQuantity =
          order == null ? 0 : random.nextBoolean() ? order.openQuantity() : order.filledQuantity();
      event.quantity =
          exactQuantity != 0 && random.nextInt(3) == 0 ? exactQuantity : values.drawQuantity();
      event.priceOrAmount = values.drawPrice();
    }
    event.variant =
        type == RecordType.VENUE_REJECT ? random.nextInt(RejectSubject.values().length) : 0;
    Request drawn = sendNew(event, orderId);
    if (type == RecordType.FILL) {
      fills.add(attempts.getLast());
    }
    return drawn;
  }

  /** Sends {@code event}, a bust or another fill, with the values of {@code fill}. */
  private Request repeatFill(RequestValues event, Attempt fill) {
    event.orderDay = fill.values.orderDay;
    event.symbol = fill.values.symbol;
    event.side = fill.values.side;
    event.quantity = fill.values.quantity;
    event.priceOrAmount = fill.values.priceOrAmount;
    return sendNew(event, fill.orderId);
  }

  private Request drawTransfer(RecordType type, Partition partition) {
    RequestValues transfer = createValues(type, partition);
    AccountSnapshot state = getModelAccount(partition).getSnapshot();
    long exactAmount =
        switch (type) {
          case WITHDRAWAL -> state.balance() - state.exposure();
          case SETTLEMENT -> state.filledExposure();
          default -> 0;
        };
    transfer.priceOrAmount =
        exactAmount > 1 && random.nextInt(3) == 0
            ? Math.max(exactAmount, exactAmount + random.nextInt(2))
            : values.drawAmount(20);
    return sendNew(transfer, null);
  }

  private Request drawOpening(Partition partition) {
    RequestValues opening = createValues(RecordType.OPEN_ACCOUNT, partition);
    opening.variant =
        (random.nextDouble() < cashShare ? AccountType.CASH : AccountType.CREDIT).value();
    return sendNew(opening, null);
  }

  private Request drawStatus(Partition partition) {
    RequestValues change = createValues(RecordType.SET_ACCOUNT_STATUS, partition);
    change.variant =
        random.nextBoolean()
            ? AccountStatus.ACTIVE.value()
            : random.nextInt(AccountStatus.values().length);
    return sendNew(change, null);
  }

  private Request drawPosition(Partition partition) {
    RequestValues load = createValues(RecordType.SET_POSITION, partition);
    load.symbol = drawSymbol();
    load.side = random.nextBoolean() ? Side.NULL_VAL : drawSide();
    load.quantity = random.nextInt(4) == 0 ? 0 : values.drawQuantity();
    return sendNew(load, null);
  }

  private Request drawQuery(Partition partition) {
    QueryChecker queries = partition.checker.getQueryChecker();
    return switch (random.nextInt(5)) {
      case 0 ->
          request.setOpenOrdersQuery(
              account, queries.getNextCursor(RecordType.OPEN_ORDERS_QUERY, account));
      case 1 ->
          request.setPositionsQuery(
              account, queries.getNextCursor(RecordType.POSITIONS_QUERY, account));
      case 2 -> drawStatusQuery(partition);
      default -> request.setAccountQuery(account);
    };
  }

  private Request drawStatusQuery(Partition partition) {
    if (attempts.isEmpty()) {
      return drawOrder(partition);
    }
    Attempt earlier = drawEarlierAttempt();
    boolean namesOrder = earlier.orderId != null && random.nextBoolean();
    int day = namesOrder ? earlier.values.orderDay : earlier.values.day;
    return request
        .setOrderStatusQuery(
            earlier.values.account,
            namesOrder ? Objects.requireNonNull(earlier.orderId) : earlier.id)
        .setTradingDay(random.nextInt(4) == 0 ? Request.UNDATED : day);
  }

  private Request drawRetry(Partition partition) {
    if (attempts.isEmpty()) {
      return drawOrder(partition);
    }
    Attempt earlier = drawEarlierAttempt();
    earlier.values.copyTo(request, earlier.id, earlier.orderId);
    return random.nextInt(4) == 0 ? request.setTradingDay(drawDay(partition)) : request;
  }

  private RequestValues createValues(RecordType type, Partition partition) {
    RequestValues created = new RequestValues().reset(type, account);
    created.day = drawDay(partition);
    created.client = random.nextBoolean() ? null : Draws.drawElement(random, CommandDraws.CLIENTS);
    return created;
  }

  private Request sendNew(RequestValues content, @Nullable String orderId) {
    String id = isError() ? drawEarlierId() : "T-" + attempts.size();
    attempts.add(new Attempt(content, id, orderId));
    return content.copyTo(request, id, orderId);
  }

  private int drawDay(Partition partition) {
    if (partition.epochDay == 0 || random.nextDouble() < undatedShare) {
      return Request.UNDATED;
    }
    return TradingDays.fromEpochDay(partition.epochDay + (isError() ? random.nextInt(-1, 2) : 0));
  }

  private ModelAccount getModelAccount(Partition partition) {
    return partition.checker.getTradingChecker().getModel().getAccount(account);
  }

  private Attempt drawEarlierAttempt() {
    return attempts.get(attempts.size() - Draws.drawLogUniform(random, 1, attempts.size()));
  }

  private String drawEarlierId() {
    return attempts.isEmpty() ? "none" : drawEarlierAttempt().id;
  }

  /** The last symbol is rare, because it is never listed. */
  private String drawSymbol() {
    return isError() ? symbols.getLast() : symbols.get(random.nextInt(symbols.size() - 1));
  }

  private Side drawSide() {
    return Draws.drawElement(random, List.of(Side.BUY, Side.BUY, Side.SELL, Side.SELL_SHORT));
  }

  private boolean isError() {
    return random.nextDouble() < errorShare;
  }
}

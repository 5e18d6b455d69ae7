package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.RequestBytes;
import dev.orderpipe.feed.filter.MatchCursor;
import dev.orderpipe.feed.filter.MatchWriter;
import dev.orderpipe.feed.filter.OrderFilter;
import dev.orderpipe.feed.filter.RecordKeys;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.ClientOption;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.events.EventCursor;
import dev.orderpipe.gateway.events.OrderChange;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.events.Subscription;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.system.SystemClock;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A gateway derives its orders' states from the decided records. After every generated request,
 * each state must be what the stages answer to a status query.
 */
class OrderProjectionTest {
  private static final int DATE = 20270108;
  private static final int DAY = TradingDays.toEpochDay(DATE);
  private static final int REQUEST_COUNT = 4000;
  private static final int RECENT_NAME_COUNT = 8;
  private static final List<String> CLIENTS = List.of("a", "b");

  private record Name(long account, String id, int day) {}

  private final List<Name> names = new ArrayList<>();
  private final Map<Name, String> statesByOrder = new HashMap<>();
  private final Set<OrderChange> seenChanges = EnumSet.noneOf(OrderChange.class);
  private final OrderEvents events = OrderEvents.createUnconnected(new SystemClock());
  private final EventCursor cursor = events.createCursor();
  private Subscription dropCopy;
  private Random random;
  private StageChain chain;
  private int endOfDayCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyOrderHasTheStateOfTheRiskStage(long seed) throws IOException {
    random = new Random(seed);
    Permissions permissions =
        new Permissions(AccountSet.parse("*"), Set.of(), Set.of(ClientOption.DROP_COPY));
    dropCopy = events.subscribeClient(new Client("copy", "", permissions));
    events.applyMatches(0, new MatchCursor().wrapPosition(1, 0));
    try (StageChain stages = new StageChain(StorageSettings.createDefault(0))) {
      chain = stages;
      chain.decideRecord(LoggedRecord.createConfigure(seed));
      chain.decideRecord(LoggedRecord.createOpenOrderLimit(10_000, 100));
      chain.decideRecord(LoggedRecord.createUndatedIdLimit(100_000));
      chain.decideRecord(LoggedRecord.createTradingDayChanged(DAY, DAY + 1, DAY - 1));
      chain.decideRecord(LoggedRecord.createDeposit(DAY, 1, "D", Long.MAX_VALUE / 2));
      chain.decideRecord(LoggedRecord.createDeposit(DAY, 2, "D", 2_000_000));
      for (int index = 0; index < REQUEST_COUNT; index++) {
        applyRequest("I" + index);
        compareStates("request " + index);
      }
    }
    assertThat(seenChanges).containsAll(EnumSet.complementOf(EnumSet.of(OrderChange.NONE)));
  }

  private void applyRequest(String id) throws IOException {
    int day = List.of(DATE, DATE, DATE + 1, 0).get(random.nextInt(4));
    int draw = names.isEmpty() ? 0 : random.nextInt(100);
    if (draw < 22) {
      names.add(new Name(1 + random.nextInt(2), id, day));
      Request order =
          new Request()
              .setOrder(names.getLast().account, id, "IBM", Side.BUY, drawQuantity(), drawPrice());
      order.setTimeInForce(random.nextInt(3) == 0 ? TimeInForce.GTC : TimeInForce.DAY);
      applyRecord(order.setClient(drawClient()).setTradingDay(day), 1);
    } else if (draw < 92) {
      Name name = names.get(Math.max(0, names.size() - 1 - random.nextInt(RECENT_NAME_COUNT)));
      applyRecord(drawChange(id, name, day).setTradingDay(day), 1);
    } else {
      applyCommand(id, draw - 92);
    }
  }

  private Request drawChange(String id, Name name, int day) {
    long account = name.account;
    // The stages keep no side of an order that has closed without a fill, so they match any.
    Side side = statesByOrder.containsKey(name) && random.nextInt(10) == 0 ? Side.SELL : Side.BUY;
    BigDecimal part = drawQuantity().divide(BigDecimal.TWO);
    return switch (random.nextInt(11)) {
      case 0 -> new Request().setCancel(account, id, name.id).setClient(drawClient());
      case 1, 2 -> {
        names.add(new Name(account, id, day));
        yield new Request()
            .setReplace(account, id, name.id, drawQuantity(), drawPrice())
            .setClient(drawClient());
      }
      case 3, 4, 5 ->
          new Request()
              .setFill(account, id, name.id, "IBM", side, part, drawPrice())
              .setOrderDay(name.day);
      case 6 ->
          new Request()
              .setBust(account, id, name.id, "IBM", side, part, drawPrice())
              .setOrderDay(name.day);
      case 7 -> new Request().setVenueCancel(account, id, name.id).setOrderDay(name.day);
      case 8 -> new Request().setVenueReplace(account, id, name.id).setOrderDay(name.day);
      default ->
          new Request()
              .setVenueReject(account, id, name.id, RejectSubject.get(random.nextInt(4)))
              .setOrderDay(name.day);
    };
  }

  private void applyCommand(String id, int draw) throws IOException {
    long account = 1L + random.nextInt(2);
    int operator = Sessions.FIRST_OPERATOR;
    switch (draw) {
      case 0 -> applyRecord(new Request().setMassCancel(account, id).setTradingDay(DATE), 1);
      case 1 -> {
        Request endOfDay = new Request().setEndOfDay(++endOfDayCount, "ada", "");
        byte[] bytes = RequestBytes.copyRecord(endOfDay);
        new EndOfDayEncoder()
            .wrap(new Buffer(bytes), BatchLayout.RECORD_HEADER_BYTES)
            .tradingDay(DAY);
        applyBytes(bytes, operator);
      }
      case 2 -> {
        KillScope scope = random.nextBoolean() ? KillScope.ACCOUNT : KillScope.FIRM;
        long target = scope == KillScope.ACCOUNT ? account : 0;
        applyRecord(new Request().setKillSwitch(scope, target, true, true, "ada", ""), operator);
        applyRecord(new Request().setKillSwitch(scope, target, false, "ada", ""), operator);
      }
      case 3 -> {
        String client = drawClient();
        applyRecord(new Request().setClientKillSwitch(client, true, true, "ada", ""), operator);
        applyRecord(new Request().setClientKillSwitch(client, false, "ada", ""), operator);
      }
      default ->
          applyRecord(
              new Request().setVenueConfirmation(random.nextInt(3) > 0, "ada", ""), operator);
    }
  }

  private void applyRecord(Request request, int sessionId) throws IOException {
    applyBytes(RequestBytes.copyRecord(request), sessionId);
  }

  /** Each selected record is applied twice, as after a kill of the gateway. */
  private void applyBytes(byte[] record, int sessionId) throws IOException {
    int type = BatchLayout.getRecordType(new Buffer(record), 0);
    Buffer body =
        new Buffer(Arrays.copyOfRange(record, BatchLayout.RECORD_HEADER_BYTES, record.length));
    BatchReader reply =
        chain.applyRecords(List.of(new LoggedRecord(sessionId, type, body, body.capacity())));
    reply.next();
    BatchWriter batch = new BatchWriter(1024);
    batch.beginBatch(reply.getSequence(), 0);
    batch.beginRun(sessionId, 0, 0);
    batch.appendRecord(type, body, 0, body.capacity());
    BatchReader logged = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
    logged.next();

    OrderFilter filter = new OrderFilter(0, AccountSet.parse("*").getRanges());
    LongStream.of(1, 2).forEach(filter::addKey);
    BulkMessage matches = new BulkMessage();
    byte reason = StageOutputs.getReplyReason(reply);
    RecordKeys keys = new RecordKeys();
    if (keys.tryDecode(logged, reason, StageOutputs.getOriginalSequence(reply))
        && filter.selectRecord(keys)) {
      new MatchWriter().appendMatch(logged, reason, matches);
    }
    new MatchWriter().appendPosition(logged.getSequence() + 1, 0, matches);
    events.applyMatches(0, new MatchCursor().wrap(matches));
    events.applyMatches(0, new MatchCursor().wrap(matches));
  }

  /** Compares the open orders, and those that the request has changed. */
  private void compareStates(String description) {
    while (cursor.getOffset() < events.getEndOffset()) {
      OrderEvent event = cursor.nextChange(events.getEndOffset(), dropCopy);
      if (event != null && event.decision == Reason.OK) {
        seenChanges.add(event.change);
        String status =
            event.isOpen()
                ? event.getStatus().toString()
                : event.closure == OrderEvent.Closure.FILLED ? "filled" : "closed";
        statesByOrder.put(
            new Name(event.account, event.id.toString(), event.day),
            "%s %d %d"
                .formatted(
                    status,
                    Quantities.fromDecimal(event.computeOpenQuantity()),
                    Quantities.fromDecimal(event.filledQuantity)));
      }
    }
    statesByOrder.forEach(
        (order, state) ->
            assertThat(state)
                .as("%s after %s", order, description)
                .isEqualTo(
                    chain
                        .queryOrder(order.day, order.account, order.id)
                        .replace("cancelled", "closed")));
    statesByOrder
        .values()
        .removeIf(state -> state.startsWith("closed") || state.startsWith("filled"));
  }

  private String drawClient() {
    return CLIENTS.get(random.nextInt(CLIENTS.size()));
  }

  private BigDecimal drawQuantity() {
    return BigDecimal.valueOf(1 + random.nextInt(6));
  }

  private BigDecimal drawPrice() {
    return BigDecimal.valueOf(1 + random.nextInt(3));
  }
}

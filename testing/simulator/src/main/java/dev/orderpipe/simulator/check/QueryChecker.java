package dev.orderpipe.simulator.check;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStateDecoder;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.OpenOrdersQueryDecoder;
import dev.orderpipe.protocol.record.OrderPageDecoder;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.PageEntries;
import dev.orderpipe.protocol.record.PositionStateDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestFields;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.workload.model.AccountSnapshot;
import dev.orderpipe.workload.model.ModelAccount;
import dev.orderpipe.workload.model.ModelOrder;
import dev.orderpipe.workload.model.ModelPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares the risk stage's answers about accounts, orders and positions with the model. */
public final class QueryChecker {
  private static final int VERSION = AccountStateDecoder.SCHEMA_VERSION;

  private static final Set<RecordType> QUERY_TYPES =
      Set.of(RecordType.ACCOUNT_QUERY, RecordType.OPEN_ORDERS_QUERY, RecordType.POSITIONS_QUERY);
  private static final Set<RecordType> ANSWER_TYPES =
      Set.of(
          RecordType.ACCOUNT_STATE,
          RecordType.ORDER_STATE,
          RecordType.ORDER_PAGE,
          RecordType.POSITION_PAGE);

  private record ListId(RecordType queryType, long account) {}

  /** A list that is being read. {@code missingEntries} existed at its first page. */
  private record Listing(long nextCursor, Set<String> missingEntries) {}

  private final Map<Long, Buffer> answersBySequence = new HashMap<>();
  private final Map<ListId, Listing> listings = new HashMap<>();
  private final TradingChecker trading;

  QueryChecker(TradingChecker trading) {
    this.trading = trading;
  }

  /** Returns the cursor that continues the account's list, or 0. */
  public long getNextCursor(RecordType queryType, long account) {
    Listing listing = listings.get(new ListId(queryType, account));
    return listing == null ? 0 : listing.nextCursor;
  }

  void addAnswer(BatchReader output) {
    RecordType type = output.getRecordType();
    if (ANSWER_TYPES.contains(type)) {
      Buffer body = new Buffer(output.getBodyLength());
      body.putBytes(0, output.getBuffer(), output.getBodyOffset(), output.getBodyLength());
      answersBySequence.put(output.getSequence(), body);
    }
  }

  /** A position may become 0 and return, so a list of positions that may change is not complete. */
  void observeRequest(LoggedRequest request) {
    Listing listing = listings.get(new ListId(RecordType.POSITIONS_QUERY, request.account()));
    if (listing != null && request.type().allowsField(RequestFields.QUANTITY)) {
      listing.missingEntries.clear();
    }
  }

  /**
   * Returns what to do with the reply to {@code record}, or null if it is no query of an account.
   */
  @Nullable Consumer<Reason> createCheck(BatchReader record) {
    RecordType type = record.getRecordType();
    if (!QUERY_TYPES.contains(type) || record.getBodyLength() != type.getBlockLength()) {
      return null;
    }
    long sequence = record.getSequence();
    long id = record.getBuffer().getLong(record.getBodyOffset());
    long cursor =
        type == RecordType.ACCOUNT_QUERY
            ? 0
            : record
                .getBuffer()
                .getLong(record.getBodyOffset() + OpenOrdersQueryDecoder.cursorEncodingOffset());
    return reason -> {
      ModelAccount account = trading.getModel().getAccount(id);
      String subject =
          "%s of account %s at sequence %d".formatted(type, AccountIds.format(id), sequence);
      expectEqual(
          subject, reason, trading.getModel().exists(account) ? Reason.OK : Reason.UNKNOWN_ACCOUNT);
      if (reason == Reason.OK) {
        Buffer body = Objects.requireNonNull(answersBySequence.remove(sequence));
        if (type == RecordType.ACCOUNT_QUERY) {
          checkAccount(subject, body, account);
        } else {
          checkPage(subject, new ListId(type, id), cursor, body, account);
        }
      }
    };
  }

  void checkOrderStatus(LoggedRequest query) {
    Buffer answer = answersBySequence.remove(query.sequence());
    String actual = null;
    if (answer != null) {
      OrderStateDecoder state =
          new OrderStateDecoder().wrap(answer, 0, OrderStateDecoder.BLOCK_LENGTH, VERSION);
      if (OrderStatus.fromCode(state.status()).isOpen()) {
        actual = formatOrder(state, trading.getModel().getAccount(query.account()));
      } else if (!query.isPossibleResend() && query.day() != LoggedRequest.UNDATED) {
        trading
            .getFills()
            .checkClosedOrder(trading.assignKey(query.account(), query.id()), query.day(), state);
      }
    }
    // A flagged query searches another date.
    if (!query.isPossibleResend()) {
      ModelOrder order = trading.findOrder(query.account(), query.id(), query.day());
      expectEqual(query, actual, order == null ? null : order.toString());
    }
  }

  private static void checkAccount(String subject, Buffer body, ModelAccount account) {
    AccountStateDecoder state =
        new AccountStateDecoder().wrap(body, 0, AccountStateDecoder.BLOCK_LENGTH, VERSION);
    expectEqual(
        subject,
        List.of(
            new AccountSnapshot(
                state.balance(), state.exposure(), state.filledExposure(), state.openOrderCount()),
            AccountType.get(state.accountType()) == AccountType.CASH,
            AccountStatus.get(state.status())),
        List.of(account.getSnapshot(), account.isCash(), account.getStatus()));
  }

  private void checkPage(
      String subject, ListId list, long cursor, Buffer body, ModelAccount account) {
    boolean hasOrders = list.queryType == RecordType.OPEN_ORDERS_QUERY;
    List<String> expectedEntries =
        (hasOrders ? account.listOpenOrders() : account.listPositions())
            .stream().map(Object::toString).toList();
    Listing listing = listings.remove(list);
    Set<String> missingEntries = new HashSet<>();
    if (cursor == 0) {
      expectedEntries.forEach(entry -> missingEntries.add(getEntryName(entry)));
    } else if (listing != null && listing.nextCursor == cursor) {
      missingEntries.addAll(listing.missingEntries);
    }
    for (String entry : hasOrders ? formatOrders(body, account) : formatPositions(body)) {
      if (!expectedEntries.contains(entry)) {
        expectEqual(subject, entry, "one of " + expectedEntries);
      }
      missingEntries.remove(getEntryName(entry));
    }
    long nextCursor = body.getLong(OrderPageDecoder.nextCursorEncodingOffset());
    if (nextCursor != 0) {
      listings.put(list, new Listing(nextCursor, missingEntries));
    } else {
      missingEntries.retainAll(expectedEntries.stream().map(QueryChecker::getEntryName).toList());
      expectEqual("the omissions of " + subject, missingEntries, Set.of());
    }
  }

  private static String getEntryName(String entry) {
    return entry.substring(0, entry.indexOf(','));
  }

  private List<String> formatOrders(Buffer page, ModelAccount account) {
    List<String> entries = new ArrayList<>();
    OrderStateDecoder state = new OrderStateDecoder();
    for (Buffer entry : PageEntries.unpackEntries(page, 0, page.capacity())) {
      entries.add(
          formatOrder(state.wrap(entry, 0, OrderStateDecoder.BLOCK_LENGTH, VERSION), account));
    }
    return entries;
  }

  private String formatOrder(OrderStateDecoder state, ModelAccount account) {
    long filledQuantity = state.filledQuantity();
    trading.getFills().checkOpenOrder(state);
    if (filledQuantity == CancelDecisions.NOT_STORED) {
      filledQuantity =
          account.listOpenOrders().stream()
              .map(ModelOrder::getState)
              .filter(order -> order.sequence() == state.sequence())
              .mapToLong(ModelOrder.State::filledQuantity)
              .sum();
    }
    return new ModelOrder.State(
            state.sequence(),
            state.orderDay(),
            OrderStatus.fromCode(state.status()),
            state.symbol(),
            state.side(),
            RequestVariants.isMarket(state.variant()) ? 0 : state.price(),
            state.openQuantity(),
            filledQuantity,
            state.pendingOpenQuantity(),
            state.pendingPrice())
        .toString();
  }

  private static List<String> formatPositions(Buffer page) {
    List<String> entries = new ArrayList<>();
    PositionStateDecoder state = new PositionStateDecoder();
    for (Buffer entry : PageEntries.unpackEntries(page, 0, page.capacity())) {
      state.wrap(entry, 0, PositionStateDecoder.BLOCK_LENGTH, VERSION);
      entries.add(
          new ModelPosition.State(
                  (state.isShort() != 0 ? "short " : "long ") + state.symbol(),
                  state.quantity(),
                  state.claimedQuantity(),
                  state.collateral())
              .toString());
    }
    return entries;
  }

  private static void expectEqual(
      Object subject, @Nullable Object actual, @Nullable Object expected) {
    if (!Objects.equals(actual, expected)) {
      throw new CheckFailure(
          QueryChecker.class, subject + " got " + actual + ", expected " + expected);
    }
  }
}

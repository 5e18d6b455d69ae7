package dev.orderpipe.subscriber;

import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.GatewayRejectionDecoder;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.ReferencePriceDecoder;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.RequestVariants;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts one partition's log records to events. For orderpipe's own tools; not thread-safe. */
public final class EventDecoder {
  /** Every event type but {@code INVALID} has the name of its record type. */
  private static final Map<RecordType, EventType> EVENT_TYPES =
      Stream.of(EventType.values())
          .filter(type -> type != EventType.INVALID)
          .collect(
              Collectors.toUnmodifiableMap(type -> RecordType.valueOf(type.name()), type -> type));

  private final RecordValidator validator = new RecordValidator();
  private final RequestReader request = new RequestReader();
  private final LegacyEvents legacy = new LegacyEvents();
  private final long clusterId;
  private final int partition;

  public EventDecoder(long clusterId, int partition) {
    this.clusterId = clusterId;
    this.partition = partition;
  }

  /** Decodes an event whose position has no digest. */
  public @Nullable FeedEvent decodeEvent(
      BatchReader record, byte reasonCode, long originalSequence) {
    return decodeEvent(record, reasonCode, originalSequence, FeedReader.UNKNOWN_DIGEST);
  }

  /** Returns null for queries, redirected requests and the cluster's own records. */
  @Nullable FeedEvent decodeEvent(
      BatchReader record, byte reasonCode, long originalSequence, long entryDigest) {
    EventType type = record.isLegacy() ? legacy.findEventType(record) : findEventType(record);
    // The gateway resends a redirected request, so its event is in the child.
    if (type == null || reasonCode == Reason.WRONG_PARTITION.code()) {
      return null;
    }
    checkVersion(record, type, Reason.fromCode(reasonCode));
    Reason reason = Objects.requireNonNull(Reason.fromCode(reasonCode), "the reason is unknown");
    FeedEvent event =
        new FeedEvent(
            new FeedPosition(clusterId, partition, record.getSequence(), entryDigest),
            type,
            reason,
            originalSequence);
    event.timestampMicros = record.getTimestampMicros();
    event.gatewayId = Sessions.getGatewayId(record.getSessionId());
    if (record.isLegacy()) {
      legacy.putFields(record, event);
    } else {
      putFields(record, event);
    }
    return event;
  }

  /** A record of a later version is readable unless it uses a new type, field or reason. */
  private static void checkVersion(BatchReader record, EventType type, @Nullable Reason reason) {
    boolean wasInvalid = reason == Reason.MALFORMED || reason == Reason.NOT_PERMITTED;
    if (!record.isLegacy() && (reason == null || (type == EventType.INVALID && !wasInvalid))) {
      VersionRange.THIS_BUILD.checkVersion(record.getFormatVersion());
    }
  }

  private void putFields(BatchReader record, FeedEvent event) {
    switch (event.getType()) {
      case END_OF_DAY -> CommandFields.putEndOfDay(record, event);
      case KILL_SWITCH -> CommandFields.putKillSwitch(record, event);
      case ORDER_LIMIT -> CommandFields.putOrderLimit(record, event);
      case RESIZE -> CommandFields.putResize(record, event);
      case ACTIVATE_VERSION -> CommandFields.putActivateVersion(record, event);
      case CHANGE_KEYS -> CommandFields.putKeyChange(record, event);
      case INSTRUMENT -> CommandFields.putInstrument(record, event);
      case EXPOSURE_LIMIT -> CommandFields.putExposureLimit(record, event);
      case THROTTLE -> CommandFields.putThrottle(record, event);
      case VENUE_CONFIRMATION -> CommandFields.putVenueConfirmation(record, event);
      case MAX_PRICE_AGE -> CommandFields.putMaxPriceAge(record, event);
      case TIMELINE_STARTED -> CommandFields.putTimeline(record, event);
      case ADMISSION_CHANGED -> CommandFields.putAdmission(record, event);
      case REFERENCE_PRICE -> putReferencePrice(record, event);
      case GATEWAY_REJECTION -> putGatewayRejection(record, event);
      case INVALID -> {}
      default -> putRequest(record, event);
    }
  }

  private @Nullable EventType findEventType(BatchReader record) {
    if (validator.validate(record) != Reason.OK) {
      // A later version may add records of the sequencer.
      return record.getSessionId() == Sessions.SEQUENCER ? null : EventType.INVALID;
    }
    return EVENT_TYPES.get(record.getRecordType());
  }

  private void putRequest(BatchReader record, FeedEvent event) {
    request.wrap(record);
    event.tradingDay = request.getTradingDay();
    event.account = request.getAccount();
    event.id = request.getId();
    event.client = request.getClient();
    event.side = request.getSide();
    event.quantity = request.getQuantity();
    event.price = request.getPrice();
    event.amount = request.getAmount();
    event.orderId = request.getOrderId();
    boolean namesUndatedOrder =
        !record.getRecordType().isVenueEvent()
            && request.getOrderDay() == TradingDays.UNDATED_ORDER;
    event.orderDay = namesUndatedOrder ? TradingDays.NONE : request.getOrderDay();
    event.symbol = request.getSymbol().toString();
    event.transactTimeMicros = request.getTransactTimeMicros();
    event.trader = request.getTrader().toString();
    putCapacity(request.getCapacity(), event);
    putVariant(request.getVariant(), event);
  }

  private static void putVariant(int variant, FeedEvent event) {
    switch (event.getType()) {
      case ORDER -> {
        event.orderType = RequestVariants.getOrderType(variant);
        event.timeInForce = RequestVariants.getTimeInForce(variant);
      }
      case OPEN_ACCOUNT -> event.accountType = AccountType.get(variant);
      case SET_ACCOUNT_STATUS -> event.accountStatus = AccountStatus.get(variant);
      case VENUE_REJECT -> event.rejectSubject = variant == 0 ? null : RejectSubject.get(variant);
      default -> {}
    }
  }

  private static void putCapacity(OrderCapacity capacity, FeedEvent event) {
    event.capacity =
        capacity == OrderCapacity.UNSPECIFIED || capacity == OrderCapacity.NULL_VAL
            ? null
            : capacity;
  }

  private static void putReferencePrice(BatchReader record, FeedEvent event) {
    var update =
        new ReferencePriceDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                ReferencePriceDecoder.BLOCK_LENGTH,
                ReferencePriceDecoder.SCHEMA_VERSION);
    event.price = update.price();
    event.symbol = update.symbol();
  }

  private static void putGatewayRejection(BatchReader record, FeedEvent event) {
    var order =
        new GatewayRejectionDecoder()
            .wrap(
                record.getBuffer(),
                record.getBodyOffset(),
                GatewayRejectionDecoder.BLOCK_LENGTH,
                GatewayRejectionDecoder.SCHEMA_VERSION);
    event.account = order.account();
    event.quantity = order.quantity();
    event.price = order.price();
    event.transactTimeMicros = order.transactTimeMicros();
    event.side = order.side();
    event.rejectSubject = order.isReplace() == 0 ? RejectSubject.ORDER : RejectSubject.REPLACE;
    putCapacity(order.capacity(), event);
    event.client = order.client();
    event.id = order.requestId();
    event.symbol = order.symbol();
    event.trader = order.trader();
    event.cause = order.cause();
  }
}

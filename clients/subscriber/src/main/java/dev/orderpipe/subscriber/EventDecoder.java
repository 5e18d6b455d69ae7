package dev.orderpipe.subscriber;

import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.VersionRange;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.RequestReader;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts one partition's log records to events. For orderpipe's own tools; not thread-safe. */
public final class EventDecoder {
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

  /** Returns null for queries and the cluster's own records. */
  @Nullable FeedEvent decodeEvent(
      BatchReader record, byte reasonCode, long originalSequence, long entryDigest) {
    EventType type = record.isLegacy() ? legacy.findEventType(record) : findEventType(record);
    if (type == null) {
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
    event.gatewayId = Sessions.getPrincipal(record.getSessionId());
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
      case ORDER, CANCEL, DEPOSIT, WITHDRAWAL, FILL, SETTLEMENT, MASS_CANCEL ->
          putRequest(record, event);
      case END_OF_DAY -> CommandFields.putEndOfDay(record, event);
      case KILL_SWITCH -> CommandFields.putKillSwitch(record, event);
      case ORDER_LIMIT -> CommandFields.putOrderLimit(record, event);
      case RESIZE -> CommandFields.putResize(record, event);
      case ACTIVATE_VERSION -> CommandFields.putActivateVersion(record, event);
      case INVALID -> {}
    }
  }

  private @Nullable EventType findEventType(BatchReader record) {
    if (validator.validate(record) != Reason.OK) {
      // A later version may add records of the sequencer.
      return record.getSessionId() == Sessions.SEQUENCER ? null : EventType.INVALID;
    }
    return switch (record.getRecordType()) {
      case ORDER -> EventType.ORDER;
      case CANCEL -> EventType.CANCEL;
      case DEPOSIT -> EventType.DEPOSIT;
      case WITHDRAWAL -> EventType.WITHDRAWAL;
      case FILL -> EventType.FILL;
      case SETTLEMENT -> EventType.SETTLEMENT;
      case MASS_CANCEL -> EventType.MASS_CANCEL;
      case END_OF_DAY -> EventType.END_OF_DAY;
      case KILL_SWITCH -> EventType.KILL_SWITCH;
      case ORDER_LIMIT -> EventType.ORDER_LIMIT;
      case RESIZE -> EventType.RESIZE;
      case ACTIVATE_VERSION -> EventType.ACTIVATE_VERSION;
      default -> null;
    };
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
        event.getType() == EventType.CANCEL && request.getOrderDay() == TradingDays.UNDATED_ORDER;
    event.orderDay = namesUndatedOrder ? TradingDays.NONE : request.getOrderDay();
    event.symbol = request.getSymbol().toString();
  }
}

package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.ExposureLimitEncoder;
import dev.orderpipe.protocol.record.InstrumentEncoder;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchEncoder;
import dev.orderpipe.protocol.record.MaxPriceAgeEncoder;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.protocol.record.OrderType;
import dev.orderpipe.protocol.record.PositionsQueryEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ReferencePriceEncoder;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.RequestEncoder;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.protocol.record.ThrottleEncoder;
import dev.orderpipe.protocol.record.TimeInForce;
import dev.orderpipe.protocol.record.VenueConfirmationEncoder;
import dev.orderpipe.stages.LoggedRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the left side of a line of a {@link TradingScript}: a record type, its positional
 * arguments, and options such as {@code side=buy}. A request's first argument is its account.
 */
final class ScriptRecords {
  private final List<String> arguments = new ArrayList<>();
  private final Map<String, String> options = new HashMap<>();
  private final RecordType type;

  ScriptRecords(String text) {
    for (String word : text.strip().split(" +", -1)) {
      String[] parts = word.split("=", -1);
      if (parts.length == 2) {
        options.put(parts[0], parts[1]);
      } else {
        arguments.add(word);
      }
    }
    type = parseEnum(RecordType.class, arguments.removeFirst());
  }

  /** {@code defaultId} is for a request without the option {@code id}. */
  LoggedRecord createRecord(String defaultId, int currentDay) {
    return type.hasRequestId() ? createRequest(defaultId, currentDay) : createCommand();
  }

  private LoggedRecord createRequest(String defaultId, int currentDay) {
    List<String> names =
        switch (type) {
          case ORDER -> List.of("id", "side", "quantity", "symbol", "price");
          case REPLACE, FILL, BUST -> List.of("order", "quantity", "price", "side", "symbol");
          case CANCEL, VENUE_CANCEL, VENUE_REPLACE, VENUE_REJECT -> List.of("order", "variant");
          case OPEN_ACCOUNT, SET_ACCOUNT_STATUS -> List.of("variant");
          case SET_POSITION -> List.of("symbol", "quantity", "side");
          case ORDER_STATUS_QUERY -> List.of("id");
          default -> List.of("price");
        };
    for (int i = 1; i < arguments.size(); i++) {
      options.put(names.get(i - 1), arguments.get(i));
    }
    RequestEncoder request =
        new RequestEncoder()
            .encodeRequest(
                type,
                AccountIds.parse(arguments.getFirst()),
                TextField.of(options.getOrDefault("id", defaultId)),
                findText("order"),
                findText("symbol"),
                parseEnum(Side.class, options.getOrDefault("side", "null_val")),
                Quantities.parse(options.getOrDefault("quantity", "0")),
                Prices.parse(options.getOrDefault("price", "0")))
            .setVariant(getVariant())
            .setOrderEpochDay((int) getNumber("order_day", type.isVenueEvent() ? currentDay : 0))
            .setClient(TextField.of(options.getOrDefault("client", "")));
    return LoggedRecord.createRequest((int) getNumber("day", currentDay), request)
        .withSession((int) getNumber("gateway", LoggedRecord.GATEWAY));
  }

  private int getVariant() {
    String variant = options.getOrDefault("variant", "unspecified");
    return switch (type) {
      case ORDER ->
          RequestVariants.encodeOrder(
              options.containsKey("price") ? OrderType.LIMIT : OrderType.MARKET,
              parseEnum(TimeInForce.class, options.getOrDefault("tif", "day")));
      case OPEN_ACCOUNT -> parseEnum(AccountType.class, variant).value();
      case SET_ACCOUNT_STATUS -> parseEnum(AccountStatus.class, variant).value();
      case VENUE_REJECT -> parseEnum(RejectSubject.class, variant).value();
      default -> 0;
    };
  }

  private LoggedRecord createCommand() {
    return LoggedRecord.encode(Sessions.FIRST_OPERATOR, type.getCode(), this::encodeCommand);
  }

  /** The operator and the cause are empty. */
  private int encodeCommand(Buffer body) {
    String first = arguments.getFirst();
    switch (type) {
      case ACCOUNT_QUERY, OPEN_ORDERS_QUERY, POSITIONS_QUERY -> {
        new PositionsQueryEncoder()
            .wrap(body, 0)
            .account(AccountIds.parse(first))
            .cursor(getNumber("cursor", 0));
        return type.getBlockLength();
      }
      case REFERENCE_PRICE -> {
        return new ReferencePriceEncoder()
            .wrap(body, 0)
            .price(Prices.parse(arguments.get(1)))
            .symbol(first)
            .limit();
      }
      case INSTRUMENT_QUERY -> {
        return TextField.of(first).encodeTo(body, 0);
      }
      case INSTRUMENT ->
          new InstrumentEncoder()
              .wrap(body, 0)
              .referencePrice(Prices.parse(arguments.get(1)))
              .multiplier((int) getNumber("multiplier", 1))
              .status(parseEnum(InstrumentStatus.class, options.getOrDefault("status", "active")))
              .shortable((byte) getNumber("shortable", 0));
      case ORDER_LIMIT ->
          new OrderLimitEncoder()
              .wrap(body, 0)
              .account(first.equals("firm") ? 0 : AccountIds.parse(first))
              .maxQuantity(getNumber("quantity", -1))
              .maxValue(options.containsKey("value") ? Prices.parse(options.get("value")) : -1)
              .collarBasisPoints((short) getNumber("collar", -1))
              .maxDuplicates((short) getNumber("duplicates", -1));
      case EXPOSURE_LIMIT ->
          new ExposureLimitEncoder()
              .wrap(body, 0)
              .group(first.equals("firm") ? 0 : AccountIds.parseGroup(first))
              .amount(arguments.size() > 1 ? Prices.parse(arguments.get(1)) : -1);
      case THROTTLE ->
          new ThrottleEncoder().wrap(body, 0).ordersPerSecond(Integer.parseInt(arguments.get(1)));
      case VENUE_CONFIRMATION ->
          new VenueConfirmationEncoder().wrap(body, 0).enabled(Byte.parseByte(first));
      case MAX_PRICE_AGE ->
          new MaxPriceAgeEncoder().wrap(body, 0).milliseconds(Integer.parseInt(first));
      case END_OF_DAY -> new EndOfDayEncoder().wrap(body, 0).number(Integer.parseInt(first));
      case KILL_SWITCH ->
          new KillSwitchEncoder()
              .wrap(body, 0)
              .scope(parseEnum(KillScope.class, first))
              .target(AccountIds.parse(options.getOrDefault("target", "0")))
              .engaged((byte) getNumber("engaged", 1))
              .cancelsOrders((byte) getNumber("cancel", 0));
      default -> throw new IllegalArgumentException("a script has no records of type " + type);
    }
    int length = type.getBlockLength() + 2;
    String name =
        type == RecordType.INSTRUMENT || type == RecordType.THROTTLE
            ? first
            : options.get("client");
    return name == null ? length : TextField.of(name).encodeTo(body, length);
  }

  private @Nullable TextField findText(String name) {
    return options.containsKey(name) ? TextField.of(options.get(name)) : null;
  }

  private long getNumber(String name, long defaultValue) {
    return options.containsKey(name) ? Long.parseLong(options.get(name)) : defaultValue;
  }

  private static <E extends Enum<E>> E parseEnum(Class<E> type, String name) {
    return Enum.valueOf(type, name.toUpperCase(Locale.ROOT));
  }
}

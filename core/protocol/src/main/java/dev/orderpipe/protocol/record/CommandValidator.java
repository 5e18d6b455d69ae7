package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.TextField;

/** Validates the records of {@code commands.xml}. */
final class CommandValidator {
  private static final int VERSION = KillSwitchDecoder.SCHEMA_VERSION;

  /** The operator and the cause. */
  private static final int COMMAND_TEXT_COUNT = 2;

  private static final int REJECTION_TEXT_COUNT = 5;

  private final TextField name = new TextField();
  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();
  private final InstrumentDecoder instrument = new InstrumentDecoder();
  private final ExposureLimitDecoder exposureLimit = new ExposureLimitDecoder();
  private final GatewayRejectionDecoder rejection = new GatewayRejectionDecoder();

  /** Returns the offset after a command's first texts, which may exceed the record's end. */
  static int skipTexts(BatchReader input, int textCount) {
    int offset = input.getBodyOffset() + input.getRecordType().getBlockLength();
    for (int i = 0; i < textCount; i++) {
      boolean isInside = offset < getEndOffset(input);
      offset += 1 + (isInside ? Byte.toUnsignedInt(input.getBuffer().getByte(offset)) : 0);
    }
    return offset;
  }

  boolean isValid(RecordType type, BatchReader input) {
    Buffer buffer = input.getBuffer();
    int offset = input.getBodyOffset();
    return switch (type) {
      case ACCOUNT_QUERY, OPEN_ORDERS_QUERY, POSITIONS_QUERY, CONTROL_QUERY -> hasTexts(input, 0);
      case INSTRUMENT_QUERY -> endsWithName(input, 0, Limits.MAX_SYMBOL_LENGTH);
      case END_OF_DAY, ACTIVATE_VERSION, RESIZE, VENUE_CONFIRMATION ->
          hasTexts(input, COMMAND_TEXT_COUNT);
      case CHANGE_KEYS ->
          hasTexts(input, COMMAND_TEXT_COUNT + 1) && KeyChangeCodec.hasValidFields(input);
      case KILL_SWITCH ->
          skipTexts(input, COMMAND_TEXT_COUNT) <= getEndOffset(input) && isValidKillSwitch(input);
      case ORDER_LIMIT -> hasTexts(input, COMMAND_TEXT_COUNT) && isValidOrderLimit(buffer, offset);
      case EXPOSURE_LIMIT ->
          hasTexts(input, COMMAND_TEXT_COUNT) && isValidExposureLimit(buffer, offset);
      case MAX_PRICE_AGE ->
          hasTexts(input, COMMAND_TEXT_COUNT)
              && buffer.getInt(offset + MaxPriceAgeDecoder.millisecondsEncodingOffset()) >= 0;
      case THROTTLE ->
          endsWithName(input, COMMAND_TEXT_COUNT, Limits.MAX_ID_LENGTH)
              && buffer.getInt(offset + ThrottleDecoder.ordersPerSecondEncodingOffset()) >= 0;
      case INSTRUMENT ->
          endsWithName(input, COMMAND_TEXT_COUNT, Limits.MAX_SYMBOL_LENGTH)
              && isValidInstrument(buffer, offset);
      case REFERENCE_PRICE ->
          endsWithName(input, 0, Limits.MAX_SYMBOL_LENGTH)
              && isPositivePrice(
                  buffer.getLong(offset + ReferencePriceDecoder.priceEncodingOffset()));
      case GATEWAY_REJECTION ->
          hasTexts(input, REJECTION_TEXT_COUNT) && isValidRejection(buffer, offset);
      default -> false;
    };
  }

  private boolean isValidKillSwitch(BatchReader input) {
    killSwitch.wrap(
        input.getBuffer(), input.getBodyOffset(), KillSwitchDecoder.BLOCK_LENGTH, VERSION);
    short scope = killSwitch.scopeRaw();
    long target = killSwitch.target();
    if (killSwitch.cancelsOrders() != 0
        && (killSwitch.engaged() == 0 || scope == KillScope.GATEWAY.value())) {
      return false;
    }
    if (!hasTexts(input, COMMAND_TEXT_COUNT)) {
      return scope == KillScope.CLIENT.value()
          && target == 0
          && endsWithName(input, COMMAND_TEXT_COUNT, Limits.MAX_ID_LENGTH);
    }
    return (scope == KillScope.FIRM.value() && target == 0)
        || (scope == KillScope.GATEWAY.value() && target > 0 && target <= Limits.MAX_GATEWAY_ID)
        || (scope == KillScope.ACCOUNT.value() && (target > 0 || AccountIds.isNamed(target)));
  }

  private boolean isValidOrderLimit(Buffer buffer, int offset) {
    orderLimit.wrap(buffer, offset, OrderLimitDecoder.BLOCK_LENGTH, VERSION);
    return orderLimit.maxQuantity() >= Limits.UNSPECIFIED
        && orderLimit.maxValue() >= Limits.UNSPECIFIED
        && orderLimit.collarBasisPoints() >= Limits.UNSPECIFIED
        && orderLimit.maxDuplicates() >= Limits.UNSPECIFIED;
  }

  private boolean isValidExposureLimit(Buffer buffer, int offset) {
    exposureLimit.wrap(buffer, offset, ExposureLimitDecoder.BLOCK_LENGTH, VERSION);
    long group = exposureLimit.group();
    return exposureLimit.amount() >= Limits.UNSPECIFIED
        && (group == AccountIds.NO_GROUP || AccountIds.isGroup(group));
  }

  private boolean isValidInstrument(Buffer buffer, int offset) {
    instrument.wrap(buffer, offset, InstrumentDecoder.BLOCK_LENGTH, VERSION);
    return Prices.isValid(instrument.referencePrice())
        && (instrument.multiplier() >= 1 || instrument.multiplier() == Limits.UNSPECIFIED)
        && instrument.multiplier() <= Limits.MAX_MULTIPLIER
        && (instrument.statusRaw() <= InstrumentStatus.HALTED.value()
            || instrument.statusRaw() == InstrumentStatus.NULL_VAL.value());
  }

  private boolean isValidRejection(Buffer buffer, int offset) {
    rejection.wrap(buffer, offset, GatewayRejectionDecoder.BLOCK_LENGTH, VERSION);
    short side = rejection.sideRaw();
    return Quantities.isValid(rejection.quantity())
        && Prices.isValid(rejection.price())
        && (side == Side.NULL_VAL.value()
            || (side >= Side.BUY.value() && side <= Side.SELL_SHORT.value()))
        && rejection.capacityRaw() <= OrderCapacity.AGENT_FOR_MEMBER.value();
  }

  /** Returns whether a printable name follows {@code textCount} texts, and ends the record. */
  private boolean endsWithName(BatchReader input, int textCount, int maxLength) {
    int offset = skipTexts(input, textCount) + 1;
    return hasTexts(input, textCount + 1)
        && name.wrap(input.getBuffer(), offset, getEndOffset(input) - offset)
            .isPrintable(maxLength);
  }

  private static boolean isPositivePrice(long price) {
    return price != 0 && Prices.isValid(price);
  }

  /** Returns whether the record has its fixed fields and exactly {@code textCount} texts. */
  private static boolean hasTexts(BatchReader input, int textCount) {
    return skipTexts(input, textCount) == getEndOffset(input);
  }

  private static int getEndOffset(BatchReader input) {
    return input.getBodyOffset() + input.getBodyLength();
  }
}

package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;

/**
 * The checks of a logged record that need no state. The log holds whatever an authenticated client
 * framed as a record, so every reader of the log validates a record before it decodes one.
 */
public final class LegacyRecordValidator {
  private static final int VERSION = OrderDecoder.SCHEMA_VERSION;

  private final LegacyRequestReader request = new LegacyRequestReader();
  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();

  /** Returns {@code OK}, {@code NOT_PERMITTED} or {@code MALFORMED} for the current record. */
  public LegacyReason validate(BatchReader input) {
    LegacyRecordType type = LegacyRecordType.of(input);
    boolean isPermitted =
        switch (type.getSender()) {
          case CLIENT -> true;
          case OPERATOR -> !Sessions.isGateway(input.getSessionId());
          case SEQUENCER -> input.getSessionId() == Sessions.SEQUENCER;
          case STAGE -> false;
        };
    if (!isPermitted) {
      return LegacyReason.NOT_PERMITTED;
    }
    if (type.hasRequestId() && !request.wrap(input).hasValidLayout()) {
      return LegacyReason.MALFORMED;
    }
    return hasValidFields(type, input) ? LegacyReason.OK : LegacyReason.MALFORMED;
  }

  /** Returns the view of the last validated record, if that is valid and has a request ID. */
  public LegacyRequestReader getRequest() {
    return request;
  }

  /** Returns the offset after an operator command's two strings, which may exceed its end. */
  static int skipOperatorAndCause(BatchReader input) {
    int offset = input.getBodyOffset() + LegacyRecordType.of(input).getBlockLength();
    for (int i = 0; i < 2; i++) {
      offset +=
          1
              + (offset < getEndOffset(input)
                  ? Byte.toUnsignedInt(input.getBuffer().getByte(offset))
                  : 0);
    }
    return offset;
  }

  private boolean hasValidFields(LegacyRecordType type, BatchReader input) {
    return switch (type) {
      case ORDER ->
          request.hasValidSide()
              && FieldRules.isValidSymbol(request.getSymbol())
              && hasQuantityAndPrice();
      case FILL -> hasQuantityAndPrice() && request.getOrderDay() >= 0;
      case DEPOSIT, WITHDRAWAL, SETTLEMENT -> request.getAmount() > 0;
      case CANCEL, MASS_CANCEL, DECISION_QUERY, ORDER_STATUS_QUERY -> true;
      case ACCOUNT_QUERY, CONTROL_QUERY -> input.getBodyLength() == type.getBlockLength();
      case END_OF_DAY, RESIZE -> endsWithOperatorAndCause(input);
      case KILL_SWITCH ->
          skipOperatorAndCause(input) <= getEndOffset(input) && isValidKillSwitch(input);
      case ORDER_LIMIT -> endsWithOperatorAndCause(input) && isValidOrderLimit(input);
      case CONFIGURE,
          SESSION_OPENED,
          SESSION_CLOSED,
          MEMBERSHIP_CHANGED,
          CHECKPOINT,
          CHECKPOINT_STABLE,
          REWIND,
          SLOT_REPLACED,
          OPEN_ORDER_LIMIT,
          TEST_CLUSTER,
          DAY_PLANNED,
          DAY_STARTED,
          MIGRATION ->
          true;
      default -> false;
    };
  }

  private boolean hasQuantityAndPrice() {
    return request.getQuantity() > 0 && request.getPrice() > 0;
  }

  private boolean isValidKillSwitch(BatchReader input) {
    killSwitch.wrap(
        input.getBuffer(), input.getBodyOffset(), KillSwitchDecoder.BLOCK_LENGTH, VERSION);
    short scope = killSwitch.scopeRaw();
    long target = killSwitch.target();
    if (!endsWithOperatorAndCause(input)) {
      return scope == KillScope.CLIENT.value() && target == 0 && endsWithClientName(input);
    }
    return (scope == KillScope.FIRM.value() && target == 0)
        || (scope == KillScope.GATEWAY.value() && target > 0 && target <= Limits.MAX_GATEWAY_ID)
        || (scope == KillScope.ACCOUNT.value() && target > 0);
  }

  private boolean isValidOrderLimit(BatchReader input) {
    orderLimit.wrap(
        input.getBuffer(), input.getBodyOffset(), OrderLimitDecoder.BLOCK_LENGTH, VERSION);
    return orderLimit.maxQuantity() >= 0 && orderLimit.maxValue() >= 0;
  }

  private static boolean endsWithClientName(BatchReader input) {
    int offset = skipOperatorAndCause(input);
    int length = input.getBuffer().getByte(offset);
    return offset + 1 + length == getEndOffset(input)
        && FieldRules.isValidId(input.getBuffer(), offset + 1, length);
  }

  private static boolean endsWithOperatorAndCause(BatchReader input) {
    return skipOperatorAndCause(input) == getEndOffset(input);
  }

  private static int getEndOffset(BatchReader input) {
    return input.getBodyOffset() + input.getBodyLength();
  }
}

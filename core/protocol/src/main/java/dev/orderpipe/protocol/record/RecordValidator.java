package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;

/**
 * The checks of a logged record that need no state. The log holds whatever an authenticated client
 * framed as a record, so every reader of the log validates a record before it decodes one.
 */
public final class RecordValidator {
  private static final int VERSION = OrderDecoder.SCHEMA_VERSION;

  private final OrderDecoder order = new OrderDecoder();
  private final DepositDecoder deposit = new DepositDecoder();
  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();

  /** Returns {@code OK}, {@code NOT_PERMITTED} or {@code MALFORMED} for the current record. */
  public Reason validate(BatchReader input) {
    if (input.getSessionId() == Sessions.SEQUENCER) {
      return Reason.OK;
    }
    int firstForbiddenType =
        Sessions.isGateway(input.getSessionId())
            ? EndOfDayDecoder.TEMPLATE_ID
            : ConfigureDecoder.TEMPLATE_ID;
    if (input.getType() >= firstForbiddenType) {
      return Reason.NOT_PERMITTED;
    }
    return isWellFormed(input) ? Reason.OK : Reason.MALFORMED;
  }

  private boolean isWellFormed(BatchReader input) {
    return switch (input.getType()) {
      case OrderDecoder.TEMPLATE_ID ->
          hasIds(input, OrderDecoder.BLOCK_LENGTH, 1) && isValidOrder(input);
      case CancelDecoder.TEMPLATE_ID -> hasIds(input, CancelDecoder.BLOCK_LENGTH, 2);
      case DepositDecoder.TEMPLATE_ID ->
          hasIds(input, DepositDecoder.BLOCK_LENGTH, 1) && isValidDeposit(input);
      case AccountQueryDecoder.TEMPLATE_ID ->
          input.getBodyLength() == AccountQueryDecoder.BLOCK_LENGTH;
      case DecisionQueryDecoder.TEMPLATE_ID -> hasIds(input, DecisionQueryDecoder.BLOCK_LENGTH, 1);
      case EndOfDayDecoder.TEMPLATE_ID -> hasOperatorAndCause(input, EndOfDayDecoder.BLOCK_LENGTH);
      case ResizeDecoder.TEMPLATE_ID -> hasOperatorAndCause(input, ResizeDecoder.BLOCK_LENGTH);
      case KillSwitchDecoder.TEMPLATE_ID ->
          hasOperatorAndCause(input, KillSwitchDecoder.BLOCK_LENGTH) && isValidKillSwitch(input);
      case OrderLimitDecoder.TEMPLATE_ID ->
          hasOperatorAndCause(input, OrderLimitDecoder.BLOCK_LENGTH) && isValidOrderLimit(input);
      default -> false;
    };
  }

  private boolean isValidOrder(BatchReader input) {
    order.wrap(input.getBuffer(), input.getBodyOffset(), OrderDecoder.BLOCK_LENGTH, VERSION);
    return (order.sideRaw() == Side.BUY.value() || order.sideRaw() == Side.SELL.value())
        && FieldRules.isValidSymbol(order.symbol())
        && order.quantity() > 0
        && order.price() > 0;
  }

  private boolean isValidDeposit(BatchReader input) {
    deposit.wrap(input.getBuffer(), input.getBodyOffset(), DepositDecoder.BLOCK_LENGTH, VERSION);
    return deposit.amount() > 0;
  }

  private boolean isValidKillSwitch(BatchReader input) {
    killSwitch.wrap(
        input.getBuffer(), input.getBodyOffset(), KillSwitchDecoder.BLOCK_LENGTH, VERSION);
    short scope = killSwitch.scopeRaw();
    long target = killSwitch.target();
    return (scope == KillScope.FIRM.value() && target == 0)
        || (scope == KillScope.GATEWAY.value() && target > 0 && target <= Limits.MAX_GATEWAY_ID)
        || (scope == KillScope.ACCOUNT.value() && target > 0);
  }

  private boolean isValidOrderLimit(BatchReader input) {
    orderLimit.wrap(
        input.getBuffer(), input.getBodyOffset(), OrderLimitDecoder.BLOCK_LENGTH, VERSION);
    return orderLimit.maxQuantity() >= 0 && orderLimit.maxValue() >= 0;
  }

  private static boolean hasOperatorAndCause(BatchReader input, int blockLength) {
    return hasStrings(input, blockLength, 2, /* areIds= */ false);
  }

  private static boolean hasIds(BatchReader input, int blockLength, int idCount) {
    return hasStrings(input, blockLength, idCount, /* areIds= */ true);
  }

  /** Returns whether exactly {@code count} length-prefixed strings follow the fixed fields. */
  private static boolean hasStrings(BatchReader input, int blockLength, int count, boolean areIds) {
    Buffer buffer = input.getBuffer();
    int position = input.getBodyOffset() + blockLength;
    int end = input.getBodyOffset() + input.getBodyLength();
    for (int i = 0; i < count; i++) {
      if (position >= end) {
        return false;
      }
      int length = Byte.toUnsignedInt(buffer.getByte(position++));
      if (position + length > end || (areIds && !FieldRules.isValidId(buffer, position, length))) {
        return false;
      }
      position += length;
    }
    return position == end;
  }
}

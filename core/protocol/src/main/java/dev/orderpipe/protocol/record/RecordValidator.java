package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TextField;

/**
 * The checks of a logged record that need no state. The log holds whatever an authenticated client
 * framed as a record, so every reader of the log validates a record before it decodes one.
 */
public final class RecordValidator {
  private static final int VERSION = KillSwitchDecoder.SCHEMA_VERSION;

  private final RequestReader request = new RequestReader();
  private final TextField clientName = new TextField();
  private final KillSwitchDecoder killSwitch = new KillSwitchDecoder();
  private final OrderLimitDecoder orderLimit = new OrderLimitDecoder();

  /** Returns {@code OK}, {@code NOT_PERMITTED} or {@code MALFORMED} for the current record. */
  public Reason validate(BatchReader input) {
    RecordType type = input.getRecordType();
    if (type.hasRequestId()) {
      return request.wrap(input).isValid() ? Reason.OK : Reason.MALFORMED;
    }
    boolean isPermitted =
        switch (type.getSender()) {
          case CLIENT -> true;
          case OPERATOR -> !Sessions.isGateway(input.getSessionId());
          case SEQUENCER -> input.getSessionId() == Sessions.SEQUENCER;
          case STAGE -> false;
        };
    if (!isPermitted) {
      return Reason.NOT_PERMITTED;
    }
    boolean isValid =
        type.getSender() == RecordType.Sender.SEQUENCER || isValidCommand(type, input);
    return isValid ? Reason.OK : Reason.MALFORMED;
  }

  /** Returns the view of the last validated record, if that is valid and has a request ID. */
  public RequestReader getRequest() {
    return request;
  }

  /** Returns the offset after an operator command's two strings, which may exceed its end. */
  static int skipOperatorAndCause(BatchReader input) {
    int offset = input.getBodyOffset() + input.getRecordType().getBlockLength();
    for (int i = 0; i < 2; i++) {
      offset +=
          1
              + (offset < getEndOffset(input)
                  ? Byte.toUnsignedInt(input.getBuffer().getByte(offset))
                  : 0);
    }
    return offset;
  }

  private boolean isValidCommand(RecordType type, BatchReader input) {
    return switch (type) {
      case ACCOUNT_QUERY, CONTROL_QUERY -> input.getBodyLength() == type.getBlockLength();
      case END_OF_DAY, ACTIVATE_VERSION, RESIZE -> endsWithOperatorAndCause(input);
      case KILL_SWITCH ->
          skipOperatorAndCause(input) <= getEndOffset(input) && isValidKillSwitch(input);
      case ORDER_LIMIT -> endsWithOperatorAndCause(input) && isValidOrderLimit(input);
      default -> false;
    };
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

  private boolean endsWithClientName(BatchReader input) {
    int offset = skipOperatorAndCause(input);
    int length = input.getBuffer().getByte(offset);
    return offset + 1 + length == getEndOffset(input)
        && FieldRules.isValidId(clientName.wrap(input.getBuffer(), offset + 1, length));
  }

  private static boolean endsWithOperatorAndCause(BatchReader input) {
    return skipOperatorAndCause(input) == getEndOffset(input);
  }

  private static int getEndOffset(BatchReader input) {
    return input.getBodyOffset() + input.getBodyLength();
  }
}

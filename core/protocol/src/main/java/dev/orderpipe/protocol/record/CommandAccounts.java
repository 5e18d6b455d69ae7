package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;

/** Finds the account or group that selects the partition of a record of {@code commands.xml}. */
public final class CommandAccounts {
  /** The result for a record that every partition executes. */
  public static final long NO_ACCOUNT = 0;

  private CommandAccounts() {}

  /** The record of {@code type} must be valid, and have no request ID. */
  public static long findAccount(RecordType type, Buffer buffer, int bodyOffset) {
    int fieldOffset =
        switch (type) {
          case ACCOUNT_QUERY -> AccountQueryDecoder.accountEncodingOffset();
          case OPEN_ORDERS_QUERY -> OpenOrdersQueryDecoder.accountEncodingOffset();
          case POSITIONS_QUERY -> PositionsQueryDecoder.accountEncodingOffset();
          case GATEWAY_REJECTION -> GatewayRejectionDecoder.accountEncodingOffset();
          case ORDER_LIMIT -> OrderLimitDecoder.accountEncodingOffset();
          case EXPOSURE_LIMIT -> ExposureLimitDecoder.groupEncodingOffset();
          case KILL_SWITCH ->
              buffer.getByte(bodyOffset + KillSwitchDecoder.scopeEncodingOffset())
                      == KillScope.ACCOUNT.value()
                  ? KillSwitchDecoder.targetEncodingOffset()
                  : -1;
          default -> -1;
        };
    return fieldOffset < 0 ? NO_ACCOUNT : buffer.getLong(bodyOffset + fieldOffset);
  }
}

package dev.orderpipe.stages.fuzz;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.AccountQueryEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchEncoder;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.stages.LoggedRecord;

/**
 * Turns any bytes into client records. Most are valid and collide on few accounts and IDs, so that
 * random input reaches the business rules; the others have any type, length and content.
 */
final class RecordGenerator {
  private static final long[] NUMBERS = {
    0, 1, 2, 3, 10, 1000, 1_000_000, 1L << 32, Long.MAX_VALUE / 2, Long.MAX_VALUE, Long.MIN_VALUE
  };

  private final FuzzInput input;
  private int day = 1;

  RecordGenerator(FuzzInput input) {
    this.input = input;
  }

  LoggedRecord readRecord() {
    return switch (input.readChoice(64)) {
      case 1 -> LoggedRecord.createEndOfDay(day++);
      case 2 -> readArbitraryRecord();
      case 3, 4, 5, 6, 7, 8 -> mutateRecord(readTypedRecord());
      default -> readTypedRecord();
    };
  }

  private LoggedRecord readArbitraryRecord() {
    return LoggedRecord.encode(
        input.readChoice(2) == 0 ? LoggedRecord.GATEWAY : Sessions.FIRST_OPERATOR,
        input.readChoice(256),
        body -> input.readBytes(body.byteArray(), 0, 256));
  }

  private LoggedRecord mutateRecord(LoggedRecord record) {
    record.body().putByte(input.readChoice(record.length()), (byte) input.readChoice(256));
    int length = input.readChoice(4) == 0 ? input.readChoice(record.length() + 2) : record.length();
    return new LoggedRecord(record.sessionId(), record.type(), record.body(), length);
  }

  private LoggedRecord readTypedRecord() {
    int requestDay = input.readChoice(8) == 1 ? day + 1 - input.readChoice(4) : day;
    long account = input.readChoice(8) == 1 ? readNumber() : 1 + input.readChoice(2);
    return switch (input.readChoice(16)) {
      case 0, 1 -> LoggedRecord.createDeposit(requestDay, account, readId(), readNumber());
      case 2, 3, 4 -> LoggedRecord.createCancel(requestDay, account, readId(), readId());
      case 5, 6 -> LoggedRecord.createDecisionQuery(requestDay, account, readId());
      case 7 -> createAccountQuery(account);
      case 8 -> readKillSwitch();
      case 9 -> readOrderLimit();
      default ->
          LoggedRecord.createOrder(requestDay, account, readId(), readNumber(), readNumber());
    };
  }

  private static LoggedRecord createAccountQuery(long account) {
    return LoggedRecord.encode(
        LoggedRecord.GATEWAY,
        AccountQueryEncoder.TEMPLATE_ID,
        body -> new AccountQueryEncoder().wrap(body, 0).account(account).limit());
  }

  private LoggedRecord readKillSwitch() {
    return LoggedRecord.encode(
        Sessions.FIRST_OPERATOR,
        KillSwitchEncoder.TEMPLATE_ID,
        body ->
            new KillSwitchEncoder()
                .wrap(body, 0)
                .scope(KillScope.get((short) (1 + input.readChoice(3))))
                .target(readNumber())
                .engaged((byte) input.readChoice(2))
                .operator("ada")
                .cause("")
                .limit());
  }

  private LoggedRecord readOrderLimit() {
    return LoggedRecord.encode(
        Sessions.FIRST_OPERATOR,
        OrderLimitEncoder.TEMPLATE_ID,
        body ->
            new OrderLimitEncoder()
                .wrap(body, 0)
                .account(readNumber())
                .maxQuantity(readNumber())
                .maxValue(readNumber())
                .operator("ada")
                .cause("")
                .limit());
  }

  private String readId() {
    int number = input.readChoice(256);
    return (number % 8 == 0 ? "x".repeat(Limits.MAX_ID_LENGTH - 3) : "") + number;
  }

  private long readNumber() {
    return NUMBERS[input.readChoice(NUMBERS.length)];
  }
}

package dev.orderpipe.stages.fuzz;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.stages.LoggedRecord;

/**
 * Turns any bytes into client records. Most are valid and collide on few accounts and IDs, so that
 * random input reaches the business rules; the others have any type, length and content.
 */
final class RecordGenerator {
  static final int FIRST_DAY = 100;

  private static final long[] NUMBERS = {
    0, 1, 2, 3, 10, 1000, 1_000_000, 1L << 32, Long.MAX_VALUE / 2, Long.MAX_VALUE, Long.MIN_VALUE
  };

  private final FuzzInput input;
  private int day = FIRST_DAY;
  private int endOfDayCount;

  RecordGenerator(FuzzInput input) {
    this.input = input;
  }

  LoggedRecord readRecord() {
    return switch (input.readChoice(64)) {
      case 1 -> LoggedRecord.createEndOfDay(++endOfDayCount);
      case 2 -> readArbitraryRecord();
      case 9 -> readDayChange();
      case 3, 4, 5, 6, 7, 8 -> mutateRecord(readTypedRecord());
      default -> readTypedRecord();
    };
  }

  /** One change in four goes back, as after a clock error. */
  private LoggedRecord readDayChange() {
    int previousDay = day;
    day = Math.max(FIRST_DAY, day + (input.readChoice(4) == 1 ? -2 : 1));
    return LoggedRecord.createTradingDayChanged(
        day, day + input.readChoice(2), Math.min(previousDay, day));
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
    return switch (input.readChoice(32)) {
      case 1 -> LoggedRecord.createAccountQuery(readNumber());
      case 2, 3 ->
          LoggedRecord.createKillSwitch(
              KillScope.get((short) (1 + input.readChoice(3))),
              readNumber(),
              input.readChoice(4) == 1);
      case 4 -> LoggedRecord.createClientKillSwitch(readClient(), input.readChoice(2) == 1);
      case 5 -> LoggedRecord.createOrderLimit(readNumber(), readNumber(), readNumber());
      case 6 -> LoggedRecord.createControlQuery(readNumber());
      case 7, 8, 9, 10 -> readRequest().withClient(readClient());
      case 11, 12 ->
          readRequest()
              .withClient("")
              .withCondition(
                  input.readChoice(2) == 0 ? "BRK.B" : "AAPL  270115C00200000",
                  Side.get((short) (1 + input.readChoice(2))));
      case 13, 14, 15, 16, 17, 18, 19, 20 -> readRequest().withoutDate();
      default -> readRequest();
    };
  }

  private LoggedRecord readRequest() {
    int requestDay = input.readChoice(8) == 1 ? day + 1 - input.readChoice(4) : day;
    long account = input.readChoice(8) == 1 ? readNumber() : 1 + input.readChoice(2);
    String id = readId();
    LoggedRecord deposit = LoggedRecord.createDeposit(requestDay, account, id, readNumber());
    LoggedRecord query = LoggedRecord.createDecisionQuery(requestDay, account, id);
    return switch (input.readChoice(20)) {
      case 0, 1 -> deposit;
      case 2, 3, 4 -> LoggedRecord.createCancel(requestDay, account, id, readId());
      case 5 -> query;
      case 6 -> query.withType(RecordType.ORDER_STATUS_QUERY);
      case 7 -> query.withType(RecordType.MASS_CANCEL);
      case 8 -> deposit.withType(RecordType.WITHDRAWAL);
      case 9 -> deposit.withType(RecordType.SETTLEMENT);
      case 10, 11 ->
          LoggedRecord.createFill(requestDay, account, id, readId(), readNumber(), readNumber())
              .withOrderDay(input.readChoice(4) == 1 ? 0 : day - input.readChoice(2));
      default -> LoggedRecord.createOrder(requestDay, account, id, readNumber(), readNumber());
    };
  }

  private String readClient() {
    return "desk-" + input.readChoice(3);
  }

  private String readId() {
    int number = input.readChoice(64);
    return (number % 8 == 0 ? "x".repeat(Limits.MAX_ID_LENGTH - 3) : "") + number;
  }

  private long readNumber() {
    return NUMBERS[input.readChoice(NUMBERS.length)];
  }
}

package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.record.BatchReader;
import java.util.Arrays;

/** The records of {@code legacy-records.xml}. */
public enum LegacyRecordType {
  ORDER(OrderEncoder.TEMPLATE_ID, OrderEncoder.BLOCK_LENGTH, Sender.CLIENT),
  CANCEL(CancelEncoder.TEMPLATE_ID, CancelEncoder.BLOCK_LENGTH, Sender.CLIENT),
  DEPOSIT(DepositEncoder.TEMPLATE_ID, DepositEncoder.BLOCK_LENGTH, Sender.CLIENT),
  WITHDRAWAL(WithdrawalEncoder.TEMPLATE_ID, WithdrawalEncoder.BLOCK_LENGTH, Sender.CLIENT),
  FILL(FillEncoder.TEMPLATE_ID, FillEncoder.BLOCK_LENGTH, Sender.CLIENT),
  SETTLEMENT(SettlementEncoder.TEMPLATE_ID, SettlementEncoder.BLOCK_LENGTH, Sender.CLIENT),
  MASS_CANCEL(MassCancelEncoder.TEMPLATE_ID, MassCancelEncoder.BLOCK_LENGTH, Sender.CLIENT),
  ACCOUNT_QUERY(AccountQueryEncoder.TEMPLATE_ID, AccountQueryEncoder.BLOCK_LENGTH, Sender.CLIENT),
  DECISION_QUERY(
      DecisionQueryEncoder.TEMPLATE_ID, DecisionQueryEncoder.BLOCK_LENGTH, Sender.CLIENT),
  ORDER_STATUS_QUERY(
      OrderStatusQueryEncoder.TEMPLATE_ID, OrderStatusQueryEncoder.BLOCK_LENGTH, Sender.CLIENT),

  END_OF_DAY(EndOfDayEncoder.TEMPLATE_ID, EndOfDayEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  KILL_SWITCH(KillSwitchEncoder.TEMPLATE_ID, KillSwitchEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  ORDER_LIMIT(OrderLimitEncoder.TEMPLATE_ID, OrderLimitEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  CONTROL_QUERY(ControlQueryEncoder.TEMPLATE_ID, ControlQueryEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  RESIZE(ResizeEncoder.TEMPLATE_ID, ResizeEncoder.BLOCK_LENGTH, Sender.OPERATOR),

  CONFIGURE(ConfigureEncoder.TEMPLATE_ID, ConfigureEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SESSION_OPENED(
      SessionOpenedEncoder.TEMPLATE_ID, SessionOpenedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SESSION_CLOSED(
      SessionClosedEncoder.TEMPLATE_ID, SessionClosedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  MEMBERSHIP_CHANGED(
      MembershipChangedEncoder.TEMPLATE_ID,
      MembershipChangedEncoder.BLOCK_LENGTH,
      Sender.SEQUENCER),
  CHECKPOINT(CheckpointEncoder.TEMPLATE_ID, CheckpointEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  CHECKPOINT_STABLE(
      CheckpointStableEncoder.TEMPLATE_ID, CheckpointStableEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  REWIND(RewindEncoder.TEMPLATE_ID, RewindEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SLOT_REPLACED(
      SlotReplacedEncoder.TEMPLATE_ID, SlotReplacedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  OPEN_ORDER_LIMIT(
      OpenOrderLimitEncoder.TEMPLATE_ID, OpenOrderLimitEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  TEST_CLUSTER(TestClusterEncoder.TEMPLATE_ID, TestClusterEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  DAY_PLANNED(DayPlannedEncoder.TEMPLATE_ID, DayPlannedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  DAY_STARTED(DayStartedEncoder.TEMPLATE_ID, DayStartedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),

  MIGRATION(MigrationEncoder.TEMPLATE_ID, MigrationEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  NEW_ORDER(NewOrderEncoder.TEMPLATE_ID, NewOrderEncoder.BLOCK_LENGTH, Sender.STAGE),
  NEW_CANCEL(NewCancelEncoder.TEMPLATE_ID, NewCancelEncoder.BLOCK_LENGTH, Sender.STAGE),
  NEW_FILL(NewFillEncoder.TEMPLATE_ID, NewFillEncoder.BLOCK_LENGTH, Sender.STAGE),
  ORDER_LOOKUP(OrderLookupEncoder.TEMPLATE_ID, OrderLookupEncoder.BLOCK_LENGTH, Sender.STAGE),
  NEW_DEPOSIT(NewDepositEncoder.TEMPLATE_ID, NewDepositEncoder.BLOCK_LENGTH, Sender.STAGE),
  NEW_WITHDRAWAL(NewWithdrawalEncoder.TEMPLATE_ID, NewWithdrawalEncoder.BLOCK_LENGTH, Sender.STAGE),
  NEW_SETTLEMENT(NewSettlementEncoder.TEMPLATE_ID, NewSettlementEncoder.BLOCK_LENGTH, Sender.STAGE),
  NEW_MASS_CANCEL(
      NewMassCancelEncoder.TEMPLATE_ID, NewMassCancelEncoder.BLOCK_LENGTH, Sender.STAGE),
  RETRY(RetryEncoder.TEMPLATE_ID, RetryEncoder.BLOCK_LENGTH, Sender.STAGE),
  DATED_DECISION(DatedDecisionEncoder.TEMPLATE_ID, DatedDecisionEncoder.BLOCK_LENGTH, Sender.STAGE),
  DECISION(DecisionEncoder.TEMPLATE_ID, DecisionEncoder.BLOCK_LENGTH, Sender.STAGE),
  ACCOUNT_STATE(AccountStateEncoder.TEMPLATE_ID, AccountStateEncoder.BLOCK_LENGTH, Sender.STAGE),
  ORDER_STATE(OrderStateEncoder.TEMPLATE_ID, OrderStateEncoder.BLOCK_LENGTH, Sender.STAGE),
  CONTROL_STATE(ControlStateEncoder.TEMPLATE_ID, ControlStateEncoder.BLOCK_LENGTH, Sender.STAGE),
  REPLY(ReplyEncoder.TEMPLATE_ID, ReplyEncoder.BLOCK_LENGTH, Sender.STAGE),

  /** Any other code, which only a faulty client sends. */
  UNKNOWN(0, 0, Sender.CLIENT);

  /** Who creates a record. An operator may also send what a client may. */
  public enum Sender {
    CLIENT,
    OPERATOR,
    SEQUENCER,
    STAGE
  }

  /** The format version of a batch with these records. */
  public static final int FORMAT_VERSION = 0;

  private static final LegacyRecordType[] BY_CODE = new LegacyRecordType[256];

  static {
    Arrays.fill(BY_CODE, UNKNOWN);
    for (LegacyRecordType type : values()) {
      BY_CODE[type.code] = type;
    }
  }

  private final int code;
  private final int blockLength;
  private final Sender sender;

  LegacyRecordType(int code, int blockLength, Sender sender) {
    this.code = code;
    this.blockLength = blockLength;
    this.sender = sender;
  }

  /** Returns the type of the record that {@code input} is on. */
  public static LegacyRecordType of(BatchReader input) {
    return BY_CODE[input.getType()];
  }

  public int getCode() {
    return code;
  }

  /** Returns the length of the fixed fields. */
  public int getBlockLength() {
    return blockLength;
  }

  public Sender getSender() {
    return sender;
  }

  /** Returns whether a {@link LegacyRequestReader} reads this type. */
  public boolean hasRequestId() {
    return switch (this) {
      case ORDER,
          CANCEL,
          DEPOSIT,
          WITHDRAWAL,
          FILL,
          SETTLEMENT,
          MASS_CANCEL,
          DECISION_QUERY,
          ORDER_STATUS_QUERY ->
          true;
      default -> false;
    };
  }

  /** Returns whether the ID of an order follows the request's own. */
  public boolean hasOrderId() {
    return this == CANCEL || this == FILL;
  }
}

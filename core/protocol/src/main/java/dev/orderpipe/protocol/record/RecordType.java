package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Limits;
import java.util.Arrays;

/** The records of {@code records.xml}. The stages switch on it without a default case. */
public enum RecordType {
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

  private static final RecordType[] BY_CODE = new RecordType[256];

  // Tables, because a switch on the types of mixed requests would be mispredicted.
  private static final int[] ID_COUNTS = new int[BY_CODE.length];
  private static final int[] MAX_OUTPUT_BYTES = new int[BY_CODE.length];

  static {
    Arrays.fill(BY_CODE, UNKNOWN);
    for (RecordType type : values()) {
      BY_CODE[type.code] = type;
      ID_COUNTS[type.code] = countIds(type);
      MAX_OUTPUT_BYTES[type.code] = computeMaxOutputBytes(type);
    }
  }

  private final int code;
  private final int blockLength;
  private final Sender sender;

  RecordType(int code, int blockLength, Sender sender) {
    this.code = code;
    this.blockLength = blockLength;
    this.sender = sender;
  }

  /** {@code code} is an unsigned byte. */
  public static RecordType fromCode(int code) {
    return BY_CODE[code];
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

  /** Returns whether a {@link RequestReader} reads this type. */
  public boolean hasRequestId() {
    return ID_COUNTS[code] > 0;
  }

  /** Returns whether the ID of an order follows the request's own. */
  public boolean hasOrderId() {
    return ID_COUNTS[code] > 1;
  }

  /**
   * Returns the length of the longest body, other than a copy, that a stage emits for this type. A
   * log of format 1 reserved 24 bytes for every type, so the output for its records must not exceed
   * that or their own length.
   */
  public int getMaxOutputBytes() {
    return MAX_OUTPUT_BYTES[code];
  }

  private static int countIds(RecordType type) {
    return switch (type) {
      case CANCEL, FILL -> 2;
      case ORDER,
          DEPOSIT,
          WITHDRAWAL,
          SETTLEMENT,
          MASS_CANCEL,
          DECISION_QUERY,
          ORDER_STATUS_QUERY ->
          1;
      case ACCOUNT_QUERY,
          END_OF_DAY,
          KILL_SWITCH,
          ORDER_LIMIT,
          CONTROL_QUERY,
          RESIZE,
          CONFIGURE,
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
          NEW_ORDER,
          NEW_CANCEL,
          NEW_FILL,
          ORDER_LOOKUP,
          NEW_DEPOSIT,
          NEW_WITHDRAWAL,
          NEW_SETTLEMENT,
          NEW_MASS_CANCEL,
          RETRY,
          DATED_DECISION,
          DECISION,
          ACCOUNT_STATE,
          ORDER_STATE,
          CONTROL_STATE,
          REPLY,
          UNKNOWN ->
          0;
    };
  }

  private static int computeMaxOutputBytes(RecordType type) {
    return switch (type) {
      case ORDER -> OrderFields.MAX_ORDER_BYTES;
      case CANCEL -> OrderFields.MAX_CANCEL_BYTES;
      case FILL -> NewFillEncoder.BLOCK_LENGTH;
      case ACCOUNT_QUERY -> AccountStateEncoder.BLOCK_LENGTH;
      case ORDER_STATUS_QUERY -> OrderStateEncoder.BLOCK_LENGTH;
      case CONTROL_QUERY -> ControlStateEncoder.BLOCK_LENGTH + 1 + Limits.MAX_ID_LENGTH;
      case DEPOSIT,
          WITHDRAWAL,
          SETTLEMENT,
          MASS_CANCEL,
          DECISION_QUERY,
          END_OF_DAY,
          KILL_SWITCH,
          ORDER_LIMIT,
          RESIZE,
          CONFIGURE,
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
          NEW_ORDER,
          NEW_CANCEL,
          NEW_FILL,
          ORDER_LOOKUP,
          NEW_DEPOSIT,
          NEW_WITHDRAWAL,
          NEW_SETTLEMENT,
          NEW_MASS_CANCEL,
          RETRY,
          DATED_DECISION,
          DECISION,
          ACCOUNT_STATE,
          ORDER_STATE,
          CONTROL_STATE,
          REPLY,
          UNKNOWN ->
          RetryEncoder.BLOCK_LENGTH;
    };
  }
}

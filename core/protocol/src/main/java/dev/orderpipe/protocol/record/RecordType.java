package dev.orderpipe.protocol.record;

import static dev.orderpipe.protocol.record.RequestFields.AMOUNT;
import static dev.orderpipe.protocol.record.RequestFields.ID;
import static dev.orderpipe.protocol.record.RequestFields.ORDER_DAY;
import static dev.orderpipe.protocol.record.RequestFields.ORDER_ID;
import static dev.orderpipe.protocol.record.RequestFields.PRICE;
import static dev.orderpipe.protocol.record.RequestFields.QUANTITY;
import static dev.orderpipe.protocol.record.RequestFields.SIDE;
import static dev.orderpipe.protocol.record.RequestFields.SYMBOL;

import java.util.Arrays;

/**
 * The codes of all records. Code that handles a whole group tests {@link #getSender} or {@link
 * #hasRequestId}, so that a new type changes only the files that know its fields.
 */
public enum RecordType {
  // RequestLayout: the code, the required fields, and the optional fields.
  ORDER(1, ID | QUANTITY | PRICE | SIDE | SYMBOL, 0),
  CANCEL(2, ID | ORDER_ID, SIDE | SYMBOL | ORDER_DAY),
  DEPOSIT(3, ID | AMOUNT, 0),
  WITHDRAWAL(6, ID | AMOUNT, 0),
  FILL(7, ID | ORDER_ID | QUANTITY | PRICE, SIDE | SYMBOL | ORDER_DAY),
  SETTLEMENT(8, ID | AMOUNT, 0),
  MASS_CANCEL(9, ID, 0),
  DECISION_QUERY(5, ID, 0),
  ORDER_STATUS_QUERY(13, ID, 0),
  REPLACE(80, ID | ORDER_ID | QUANTITY | PRICE, SIDE | SYMBOL | ORDER_DAY),
  BUST(81, ID | ORDER_ID | QUANTITY | PRICE, SIDE | SYMBOL | ORDER_DAY),
  VENUE_CANCEL(82, ID | ORDER_ID, ORDER_DAY),
  VENUE_REPLACE(83, ID | ORDER_ID, ORDER_DAY),
  VENUE_REJECT(84, ID | ORDER_ID, ORDER_DAY),
  OPEN_ACCOUNT(85, ID, 0),
  SET_ACCOUNT_STATUS(86, ID, 0),
  SET_BALANCE(87, ID, AMOUNT),
  SET_POSITION(88, ID | SYMBOL, QUANTITY | SIDE),

  // commands.xml
  ACCOUNT_QUERY(AccountQueryEncoder.TEMPLATE_ID, AccountQueryEncoder.BLOCK_LENGTH, Sender.CLIENT),
  OPEN_ORDERS_QUERY(
      OpenOrdersQueryEncoder.TEMPLATE_ID, OpenOrdersQueryEncoder.BLOCK_LENGTH, Sender.CLIENT),
  POSITIONS_QUERY(
      PositionsQueryEncoder.TEMPLATE_ID, PositionsQueryEncoder.BLOCK_LENGTH, Sender.CLIENT),
  INSTRUMENT_QUERY(
      InstrumentQueryEncoder.TEMPLATE_ID, InstrumentQueryEncoder.BLOCK_LENGTH, Sender.CLIENT),
  END_OF_DAY(EndOfDayEncoder.TEMPLATE_ID, EndOfDayEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  KILL_SWITCH(KillSwitchEncoder.TEMPLATE_ID, KillSwitchEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  ORDER_LIMIT(OrderLimitEncoder.TEMPLATE_ID, OrderLimitEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  CONTROL_QUERY(ControlQueryEncoder.TEMPLATE_ID, ControlQueryEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  ACTIVATE_VERSION(
      ActivateVersionEncoder.TEMPLATE_ID, ActivateVersionEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  REFERENCE_PRICE(
      ReferencePriceEncoder.TEMPLATE_ID, ReferencePriceEncoder.BLOCK_LENGTH, Sender.CLIENT),
  GATEWAY_REJECTION(
      GatewayRejectionEncoder.TEMPLATE_ID, GatewayRejectionEncoder.BLOCK_LENGTH, Sender.CLIENT),
  INSTRUMENT(InstrumentEncoder.TEMPLATE_ID, InstrumentEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  EXPOSURE_LIMIT(
      ExposureLimitEncoder.TEMPLATE_ID, ExposureLimitEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  THROTTLE(ThrottleEncoder.TEMPLATE_ID, ThrottleEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  VENUE_CONFIRMATION(
      VenueConfirmationEncoder.TEMPLATE_ID, VenueConfirmationEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  MAX_PRICE_AGE(MaxPriceAgeEncoder.TEMPLATE_ID, MaxPriceAgeEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  CHANGE_KEYS(ChangeKeysEncoder.TEMPLATE_ID, ChangeKeysEncoder.BLOCK_LENGTH, Sender.OPERATOR),
  RESIZE(ResizeEncoder.TEMPLATE_ID, ResizeEncoder.BLOCK_LENGTH, Sender.OPERATOR),

  // control-entries.xml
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
  EPOCH_ADOPTED(
      EpochAdoptedEncoder.TEMPLATE_ID, EpochAdoptedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SLOT_REPLACED(
      SlotReplacedEncoder.TEMPLATE_ID, SlotReplacedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  OPEN_ORDER_LIMIT(
      OpenOrderLimitEncoder.TEMPLATE_ID, OpenOrderLimitEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  TEST_CLUSTER(TestClusterEncoder.TEMPLATE_ID, TestClusterEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  TRADING_DAY_CHANGED(
      TradingDayChangedEncoder.TEMPLATE_ID,
      TradingDayChangedEncoder.BLOCK_LENGTH,
      Sender.SEQUENCER),
  DAY_BOUNDARIES(
      DayBoundariesEncoder.TEMPLATE_ID, DayBoundariesEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  UNDATED_ID_LIMIT(
      UndatedIdLimitEncoder.TEMPLATE_ID, UndatedIdLimitEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  VERSION_ACTIVATED(
      VersionActivatedEncoder.TEMPLATE_ID, VersionActivatedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),

  SITE_REGISTERED(
      SiteRegisteredEncoder.TEMPLATE_ID, SiteRegisteredEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  STANDBY_REMOVED(
      StandbyRemovedEncoder.TEMPLATE_ID, StandbyRemovedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  STANDBY_LAG_LIMIT(
      StandbyLagLimitEncoder.TEMPLATE_ID, StandbyLagLimitEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SITE_SEALED(SiteSealedEncoder.TEMPLATE_ID, SiteSealedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  TIMELINE_STARTED(
      TimelineStartedEncoder.TEMPLATE_ID, TimelineStartedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  ADMISSION_CHANGED(
      AdmissionChangedEncoder.TEMPLATE_ID, AdmissionChangedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SPLIT_RESERVED(
      SplitReservedEncoder.TEMPLATE_ID, SplitReservedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SPLIT_PREPARED(
      SplitPreparedEncoder.TEMPLATE_ID, SplitPreparedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SPLIT_CANCELLED(
      SplitCancelledEncoder.TEMPLATE_ID, SplitCancelledEncoder.BLOCK_LENGTH, Sender.SEQUENCER),
  SPLIT_COMMITTED(
      SplitCommittedEncoder.TEMPLATE_ID, SplitCommittedEncoder.BLOCK_LENGTH, Sender.SEQUENCER),

  // ForwardedRequest
  NEW_ORDER(ForwardedRequest.ORDER_CODE, 0, Sender.STAGE),
  NEW_CANCEL(ForwardedRequest.CANCEL_CODE, 0, Sender.STAGE),
  NEW_FILL(ForwardedRequest.FILL_CODE, 0, Sender.STAGE),
  NEW_DEPOSIT(ForwardedRequest.DEPOSIT_CODE, 0, Sender.STAGE),
  NEW_WITHDRAWAL(ForwardedRequest.WITHDRAWAL_CODE, 0, Sender.STAGE),
  NEW_SETTLEMENT(ForwardedRequest.SETTLEMENT_CODE, 0, Sender.STAGE),
  NEW_MASS_CANCEL(ForwardedRequest.MASS_CANCEL_CODE, 0, Sender.STAGE),
  NEW_REPLACE(ForwardedRequest.REPLACE_CODE, 0, Sender.STAGE),
  NEW_BUST(ForwardedRequest.BUST_CODE, 0, Sender.STAGE),
  NEW_VENUE_CANCEL(ForwardedRequest.VENUE_CANCEL_CODE, 0, Sender.STAGE),
  NEW_VENUE_REPLACE(ForwardedRequest.VENUE_REPLACE_CODE, 0, Sender.STAGE),
  NEW_VENUE_REJECT(ForwardedRequest.VENUE_REJECT_CODE, 0, Sender.STAGE),
  NEW_OPEN_ACCOUNT(ForwardedRequest.OPEN_ACCOUNT_CODE, 0, Sender.STAGE),
  NEW_SET_ACCOUNT_STATUS(ForwardedRequest.SET_ACCOUNT_STATUS_CODE, 0, Sender.STAGE),
  NEW_SET_BALANCE(ForwardedRequest.SET_BALANCE_CODE, 0, Sender.STAGE),
  NEW_SET_POSITION(ForwardedRequest.SET_POSITION_CODE, 0, Sender.STAGE),

  // stage-outputs.xml
  ORDER_QUERY(OrderQueryEncoder.TEMPLATE_ID, OrderQueryEncoder.BLOCK_LENGTH, Sender.STAGE),
  DAYS_CHANGED(DaysChangedEncoder.TEMPLATE_ID, DaysChangedEncoder.BLOCK_LENGTH, Sender.STAGE),
  RETRY(RetryEncoder.TEMPLATE_ID, RetryEncoder.BLOCK_LENGTH, Sender.STAGE),
  DECISION(DecisionEncoder.TEMPLATE_ID, DecisionEncoder.BLOCK_LENGTH, Sender.STAGE),
  ACCOUNT_STATE(AccountStateEncoder.TEMPLATE_ID, AccountStateEncoder.BLOCK_LENGTH, Sender.STAGE),
  ORDER_STATE(OrderStateEncoder.TEMPLATE_ID, OrderStateEncoder.BLOCK_LENGTH, Sender.STAGE),
  CONTROL_STATE(ControlStateEncoder.TEMPLATE_ID, ControlStateEncoder.BLOCK_LENGTH, Sender.STAGE),
  ORDER_PAGE(OrderPageEncoder.TEMPLATE_ID, OrderPageEncoder.BLOCK_LENGTH, Sender.STAGE),
  POSITION_PAGE(PositionPageEncoder.TEMPLATE_ID, PositionPageEncoder.BLOCK_LENGTH, Sender.STAGE),
  INSTRUMENT_STATE(
      InstrumentStateEncoder.TEMPLATE_ID, InstrumentStateEncoder.BLOCK_LENGTH, Sender.STAGE),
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

  /** A table, because a switch on the types of mixed requests would be mispredicted. */
  private static final int[] MAX_OUTPUT_BYTES = new int[BY_CODE.length];

  static {
    Arrays.fill(BY_CODE, UNKNOWN);
    for (RecordType type : values()) {
      BY_CODE[type.code] = type;
      MAX_OUTPUT_BYTES[type.code] = OutputSizes.computeMaxOutputBytes(type);
    }
  }

  private final int code;
  private final int blockLength;
  private final Sender sender;
  private final int requiredFields;
  private final int optionalFields;

  RecordType(int code, int requiredFields, int optionalFields) {
    this(code, 0, Sender.CLIENT, requiredFields, optionalFields);
  }

  RecordType(int code, int blockLength, Sender sender) {
    this(code, blockLength, sender, 0, 0);
  }

  RecordType(int code, int blockLength, Sender sender, int requiredFields, int optionalFields) {
    this.code = code;
    this.blockLength = blockLength;
    this.sender = sender;
    this.requiredFields = requiredFields;
    this.optionalFields = optionalFields;
  }

  /** {@code code} is an unsigned byte. */
  public static RecordType fromCode(int code) {
    return BY_CODE[code];
  }

  public int getCode() {
    return code;
  }

  /** Returns the length of the fixed fields of a type that has a schema. */
  public int getBlockLength() {
    return blockLength;
  }

  public Sender getSender() {
    return sender;
  }

  /** Returns whether a {@link RequestReader} reads this type. */
  public boolean hasRequestId() {
    return (requiredFields & ID) != 0;
  }

  /** Returns whether this type has an ID under which the risk stage's decision is recorded. */
  public boolean isDecidedRequest() {
    return hasRequestId() && this != DECISION_QUERY && this != ORDER_STATUS_QUERY;
  }

  /** Returns whether the ID of an order follows the request's own. */
  public boolean hasOrderId() {
    return (requiredFields & ORDER_ID) != 0;
  }

  /** Returns whether this type reports a venue's fact. Those have a key space of their own. */
  public boolean isVenueEvent() {
    return this == FILL
        || this == BUST
        || this == VENUE_CANCEL
        || this == VENUE_REPLACE
        || this == VENUE_REJECT;
  }

  /** Returns the length of the longest body, other than a copy, that a stage emits for it. */
  public int getMaxOutputBytes() {
    return MAX_OUTPUT_BYTES[code];
  }

  /** Returns whether this type must have one of the {@link RequestFields}. */
  public boolean requiresField(int field) {
    return (requiredFields & field) != 0;
  }

  /** Returns whether this type must or may have one of the {@link RequestFields}. */
  public boolean allowsField(int field) {
    return ((requiredFields | optionalFields) & field) != 0;
  }

  /** Returns whether a request of this type may have exactly these {@link RequestFields}. */
  public boolean matchesFields(int presentFields) {
    return (presentFields & ~optionalFields) == requiredFields;
  }
}

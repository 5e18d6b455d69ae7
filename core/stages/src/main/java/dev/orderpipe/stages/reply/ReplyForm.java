package dev.orderpipe.stages.reply;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.DecisionDecoder;

/** What the reply to a record carries beside its reason. */
enum ReplyForm {
  REASON_ONLY,
  DUPLICATE,
  INPUT_RECORD,
  ORDER_STATE;

  static ReplyForm selectForm(BatchReader input) {
    return switch (input.getRecordType()) {
      case DECISION ->
          input.getBodyLength() > DecisionDecoder.BLOCK_LENGTH ? INPUT_RECORD : REASON_ONLY;
      case RETRY -> DUPLICATE;
      case DATED_DECISION, ACCOUNT_STATE, CONTROL_STATE -> INPUT_RECORD;
      case ORDER_STATE -> ORDER_STATE;
      case ORDER,
          CANCEL,
          DEPOSIT,
          WITHDRAWAL,
          FILL,
          SETTLEMENT,
          MASS_CANCEL,
          ACCOUNT_QUERY,
          DECISION_QUERY,
          ORDER_STATUS_QUERY,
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
          TRADING_DAY_CHANGED,
          DAY_BOUNDARIES,
          UNDATED_ID_LIMIT,
          ACTIVATE_VERSION,
          VERSION_ACTIVATED,
          DAY_PLANNED,
          DAY_STARTED,
          NEW_ORDER,
          DAYS_CHANGED,
          NEW_CANCEL,
          NEW_FILL,
          ORDER_LOOKUP,
          NEW_DEPOSIT,
          NEW_WITHDRAWAL,
          NEW_SETTLEMENT,
          NEW_MASS_CANCEL,
          REPLY,
          UNKNOWN ->
          REASON_ONLY;
    };
  }
}

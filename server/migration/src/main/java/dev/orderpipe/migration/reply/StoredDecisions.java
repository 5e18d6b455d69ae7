package dev.orderpipe.migration.reply;

import dev.orderpipe.migration.record.OutputRecords;

/**
 * The byte that the decision store holds per record: the reason code, and a flag for an order that
 * the risk stage decided, or another for any other record. A store of format 2 has neither.
 */
final class StoredDecisions {
  private static final int NOT_AN_ORDER_FLAG = OutputRecords.ORDER_DECISION_FLAG;

  private static final int ORDER_FLAG = 0x80;
  private static final int FLAGS = ORDER_FLAG | NOT_AN_ORDER_FLAG;

  private StoredDecisions() {}

  /** Converts the {@code reason} field of a {@code Decision}. */
  static byte encodeDecision(byte reasonField) {
    boolean isOrder = (reasonField & OutputRecords.ORDER_DECISION_FLAG) != 0;
    return (byte) (getReasonCode(reasonField) | (isOrder ? ORDER_FLAG : NOT_AN_ORDER_FLAG));
  }

  static byte encodeOtherRecord(byte reasonCode) {
    return (byte) (getReasonCode(reasonCode) | NOT_AN_ORDER_FLAG);
  }

  static byte getReasonCode(byte stored) {
    return (byte) (stored & ~FLAGS);
  }

  static boolean isOrder(byte stored) {
    return (stored & ORDER_FLAG) != 0;
  }

  static boolean mayBeOrder(byte stored) {
    return (stored & NOT_AN_ORDER_FLAG) == 0;
  }
}

package dev.orderpipe.stages.reply;

import dev.orderpipe.protocol.record.BatchWriter;

/**
 * The byte that the decision store holds per record: the reason code, and a flag unless the record
 * is an order that the risk stage decided. A store of format 2 has no flags.
 */
final class StoredDecisions {
  private static final int NOT_AN_ORDER_FLAG = BatchWriter.ORDER_DECISION_FLAG;

  private StoredDecisions() {}

  /** Converts the {@code reason} field of a {@code Decision}. */
  static byte encodeDecision(byte reasonField) {
    return (byte) (reasonField ^ NOT_AN_ORDER_FLAG);
  }

  static byte encodeOtherRecord(byte reasonCode) {
    return (byte) (reasonCode | NOT_AN_ORDER_FLAG);
  }

  static byte getReasonCode(byte stored) {
    return (byte) (stored & ~NOT_AN_ORDER_FLAG);
  }

  static boolean isOrder(byte stored) {
    return (stored & NOT_AN_ORDER_FLAG) == 0;
  }
}

package dev.orderpipe.migration;

import dev.orderpipe.migration.record.DepositEncoder;
import dev.orderpipe.migration.record.FieldRules;
import dev.orderpipe.migration.record.FillEncoder;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.LegacyRequestReader;
import dev.orderpipe.migration.record.OrderEncoder;
import dev.orderpipe.migration.record.Side;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable batch of this build's requests, as a release would have logged them without a day. */
final class LegacyRequests {
  /**
   * Stands for every symbol, side and variant that a release could not express. It is valid, and
   * improbable.
   */
  private static final long OTHER_SYMBOL = FieldRules.encodeSymbol("........");

  private static final int GATEWAY_ID = 1;

  private final BatchWriter batch = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
  private final Buffer buffer = batch.getBuffer();
  private final BatchReader reader = new BatchReader();
  private int dayNumber;
  private int count;

  /** Starts a batch in which {@code currentDayNumber} is the open day. */
  void clear(int currentDayNumber) {
    dayNumber = currentDayNumber;
    count = 0;
    batch.beginBatch(
        LegacyRecordType.FORMAT_VERSION, /* firstSequence= */ 1, /* timestampMicros= */ 0);
    batch.beginRun(GATEWAY_ID, /* firstRequestNumber= */ 0, /* oldestUnanswered= */ 0);
  }

  int getCount() {
    return count;
  }

  BatchReader getBatch() {
    return reader.wrap(buffer, 0, batch.getLength());
  }

  static boolean isReleasedType(RecordType type) {
    return findReleasedType(type) != null;
  }

  /**
   * Appends the valid {@code request}, or a fill that names the same order if no release had its
   * type. Returns false if it does neither.
   */
  boolean tryAppend(RequestReader request) {
    LegacyRecordType type = findReleasedType(request.getType());
    if (type == null && request.getType().hasOrderId()) {
      type = LegacyRecordType.FILL;
    }
    if (type == null) {
      return false;
    }
    if (batch.getLength() + BatchLayout.MAX_RECORD_BYTES > buffer.capacity()) {
      buffer.wrap(Arrays.copyOf(buffer.byteArray(), 2 * buffer.capacity()));
    }
    int bodyOffset = batch.getBodyOffset();
    putFixedFields(type, request, bodyOffset);
    int offset = request.decodeId().encodeTo(buffer, bodyOffset + type.getBlockLength());
    if (type.hasOrderId()) {
      offset = request.decodeOrderId().encodeTo(buffer, offset);
    }
    boolean hasCondition =
        type == LegacyRecordType.CANCEL
            && (request.getSideCode() != 0 || request.getSymbol().getLength() > 0);
    if (hasCondition || request.getClientField().getLength() > 0) {
      offset = request.getClientField().encodeTo(buffer, offset);
    }
    if (hasCondition) {
      buffer.putByte(offset, getSideCode(request));
      buffer.putLong(offset + 1, getSymbol(request));
      offset += LegacyRequestReader.CANCEL_CONDITION_BYTES;
    }
    batch.endRecord(type.getCode(), offset - bodyOffset);
    count++;
    return true;
  }

  private void putFixedFields(LegacyRecordType type, RequestReader request, int offset) {
    buffer.putInt(
        offset + OrderEncoder.tradingDayEncodingOffset(),
        dayNumber | LegacyRequestReader.UNDATED_FLAG);
    buffer.putLong(offset + OrderEncoder.accountEncodingOffset(), request.getAccount());
    switch (type) {
      case ORDER -> {
        buffer.putByte(offset + OrderEncoder.sideEncodingOffset(), getSideCode(request));
        buffer.putLong(offset + OrderEncoder.symbolEncodingOffset(), getSymbol(request));
        buffer.putLong(
            offset + OrderEncoder.quantityEncodingOffset(), convertNumber(request.getQuantity()));
        buffer.putLong(
            offset + OrderEncoder.priceEncodingOffset(), convertNumber(request.getPrice()));
      }
      case FILL -> {
        buffer.putLong(
            offset + FillEncoder.quantityEncodingOffset(), convertNumber(request.getQuantity()));
        buffer.putLong(
            offset + FillEncoder.priceEncodingOffset(), convertNumber(request.getPrice()));
        buffer.putInt(offset + FillEncoder.orderDayEncodingOffset(), 0);
      }
      case DEPOSIT, WITHDRAWAL, SETTLEMENT ->
          buffer.putLong(offset + DepositEncoder.amountEncodingOffset(), request.getAmount());
      default -> {}
    }
  }

  private static byte getSideCode(RequestReader request) {
    int code = Math.min(request.getSideCode(), Side.SELL.value());
    return (byte) (code == 0 ? Side.NULL_VAL.value() : code);
  }

  /** Replaces a fractional or absent quantity or price by a valid, improbable one. */
  private static long convertNumber(long value) {
    return value > 0 ? value : Long.MAX_VALUE - 1;
  }

  private static long getSymbol(RequestReader request) {
    TextField symbol = request.getSymbol();
    boolean isExpressible =
        symbol.getLength() == 0
            || (symbol.getLength() <= Long.BYTES && FieldRules.isValidSymbol(symbol.getWord(0)));
    boolean hasNewValue = request.getVariant() != 0 || request.getSideCode() > Side.SELL.value();
    return isExpressible && !hasNewValue ? symbol.getWord(0) : OTHER_SYMBOL;
  }

  private static @Nullable LegacyRecordType findReleasedType(RecordType type) {
    return switch (type) {
      case ORDER -> LegacyRecordType.ORDER;
      case CANCEL -> LegacyRecordType.CANCEL;
      case DEPOSIT -> LegacyRecordType.DEPOSIT;
      case WITHDRAWAL -> LegacyRecordType.WITHDRAWAL;
      case FILL -> LegacyRecordType.FILL;
      case SETTLEMENT -> LegacyRecordType.SETTLEMENT;
      case MASS_CANCEL -> LegacyRecordType.MASS_CANCEL;
      case DECISION_QUERY -> LegacyRecordType.DECISION_QUERY;
      case ORDER_STATUS_QUERY -> LegacyRecordType.ORDER_STATUS_QUERY;
      default -> null;
    };
  }
}

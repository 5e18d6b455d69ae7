package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.protocol.Limits;
import java.util.Arrays;

/**
 * The layout and the encoder of a new request that the order stage forwards to the risk stage:
 * {@link RecordType#NEW_ORDER} and the other {@code NEW_} types. The risk stage has the decoder.
 * All types share one layout, so decoding does not branch on the type:
 *
 * <pre>
 * descriptor     2 bytes   the lengths of the three numbers, the side, and flags
 * epochDay       2 bytes   the request's date or its order_day; 0 for none
 * order key     12 bytes   only in an order and the types that name one
 * account        0 to 8 bytes, like the next two, without leading zero bytes
 * quantity
 * priceOrAmount
 * clientHash     8 bytes   only with HAS_CLIENT
 * symbol         0 to 24 bytes
 * own key, day  14 bytes   only in a replace
 * variant        1 byte    only with HAS_EXTENSION, which a replace always has
 * </pre>
 */
public final class ForwardedRequest {
  public static final int SYMBOL_WORD_COUNT = Limits.MAX_SYMBOL_LENGTH / Long.BYTES;

  public static final int DAY_OFFSET = 2;
  public static final int KEY_OFFSET = 4;
  public static final int KEY_BYTES = 12;
  public static final int OWN_IDENTITY_BYTES = KEY_BYTES + Short.BYTES;

  // The longest bodies.
  static final int MAX_TRANSFER_BYTES = KEY_OFFSET + 2 * Long.BYTES;
  static final int MAX_CANCEL_BYTES =
      KEY_OFFSET + KEY_BYTES + Long.BYTES + Limits.MAX_SYMBOL_LENGTH;
  static final int MAX_FILL_BYTES = MAX_CANCEL_BYTES + 2 * Long.BYTES;
  static final int MAX_ORDER_BYTES = MAX_FILL_BYTES + Long.BYTES + 1;
  static final int MAX_REPLACE_BYTES = MAX_ORDER_BYTES + OWN_IDENTITY_BYTES;

  // The descriptor. A length code is the number of bytes, except that 7 stands for 8.
  public static final int LENGTH_BITS = 3;
  public static final int LENGTH_MASK = 7;
  public static final int SIDE_SHIFT = 3 * LENGTH_BITS;
  public static final int SIDE_MASK = 3;
  public static final int IS_PERMANENT = 1 << 11;
  public static final int HAS_CLIENT = 1 << 12;
  public static final int IS_ORDER_DAY = 1 << 13;
  public static final int HAS_EXTENSION = 1 << 14;

  // The codes of the types. Those with an order key come first.
  public static final int ORDER_CODE = 60;
  public static final int CANCEL_CODE = 61;
  public static final int FILL_CODE = 62;
  public static final int REPLACE_CODE = 63;
  public static final int BUST_CODE = 64;
  public static final int VENUE_CANCEL_CODE = 65;
  public static final int VENUE_REPLACE_CODE = 66;
  public static final int VENUE_REJECT_CODE = 67;
  static final int DEPOSIT_CODE = 70;
  static final int WITHDRAWAL_CODE = 71;
  static final int SETTLEMENT_CODE = 72;
  static final int MASS_CANCEL_CODE = 73;
  static final int OPEN_ACCOUNT_CODE = 74;
  static final int SET_ACCOUNT_STATUS_CODE = 75;
  static final int SET_BALANCE_CODE = 76;
  public static final int SET_POSITION_CODE = 77;
  private static final int END_CODE = 80;

  private ForwardedRequest() {}

  /**
   * Appends a record of one of the {@code NEW_} types. An absent field is 0. It overwrites up to 12
   * bytes of {@code output} after the record.
   *
   * @param keyHigh with {@code keyLow}, the secret hash of the account and the order's ID
   * @param epochDay the request's date as sent, or its {@code order_day} if {@code isOrderDay}
   * @param isOrderDay true for a venue event, and for a cancel or a replace with an {@code
   *     order_day}
   * @param isPermanent whether the permanent index holds the request
   * @param clientHash is used only by an order and a replace
   */
  public static void append(
      BatchWriter output,
      RecordType type,
      long account,
      long keyHigh,
      int keyLow,
      int epochDay,
      boolean isOrderDay,
      boolean isPermanent,
      long quantity,
      long priceOrAmount,
      int sideCode,
      Buffer symbol,
      int symbolOffset,
      int symbolLength,
      long clientHash) {
    byte[] target = output.getBuffer().byteArray();
    int bodyOffset = output.getBodyOffset();
    int accountCode = encodeLength(account);
    int quantityCode = encodeLength(quantity);
    int priceCode = encodeLength(priceOrAmount);
    boolean hasClient =
        clientHash != 0 && (type == RecordType.NEW_ORDER || type == RecordType.NEW_REPLACE);
    int descriptor =
        accountCode
            | (quantityCode << LENGTH_BITS)
            | (priceCode << (2 * LENGTH_BITS))
            | (sideCode << SIDE_SHIFT)
            | (isOrderDay ? IS_ORDER_DAY : 0)
            | (isPermanent ? IS_PERMANENT : 0)
            | (hasClient ? HAS_CLIENT : 0);
    ByteArrays.putInt(target, bodyOffset, descriptor | (epochDay << (DAY_OFFSET * Byte.SIZE)));
    ByteArrays.putLong(target, bodyOffset + KEY_OFFSET, keyHigh);
    ByteArrays.putInt(target, bodyOffset + KEY_OFFSET + Long.BYTES, keyLow);
    int offset = getAccountOffset(type.getCode(), bodyOffset);
    ByteArrays.putLong(target, offset, account);
    offset += decodeLength(accountCode);
    ByteArrays.putLong(target, offset, quantity);
    offset += decodeLength(quantityCode);
    ByteArrays.putLong(target, offset, priceOrAmount);
    offset += decodeLength(priceCode);
    ByteArrays.putLong(target, offset, clientHash);
    offset += hasClient ? Long.BYTES : 0;
    copySymbol(symbol.byteArray(), symbolOffset, symbolLength, target, offset);
    output.endRecord(type.getCode(), offset + symbolLength - bodyOffset);
  }

  /**
   * Completes the last record of {@code output}, which starts at {@code recordOffset}, if it is a
   * replace or has a {@linkplain RequestVariants variant}. Only a replace uses the own key and day.
   */
  public static void appendExtension(
      BatchWriter output,
      int recordOffset,
      int variant,
      long ownKeyHigh,
      int ownKeyLow,
      int ownEpochDay) {
    Buffer target = output.getBuffer();
    int bodyOffset = recordOffset + BatchLayout.RECORD_HEADER_BYTES;
    target.putInt(bodyOffset, target.getInt(bodyOffset) | HAS_EXTENSION);
    int offset = output.getLength();
    if (BatchLayout.getRecordType(target, recordOffset) == REPLACE_CODE) {
      target.putLong(offset, ownKeyHigh);
      target.putInt(offset + Long.BYTES, ownKeyLow);
      target.putShort(offset + KEY_BYTES, (short) ownEpochDay);
      offset += OWN_IDENTITY_BYTES;
    }
    target.putByte(offset, (byte) variant);
    output.extendRecord(recordOffset, offset + 1);
  }

  /** Appends a copy of a record with an order key, which names this undated order instead. */
  public static void appendWithUndatedOrder(
      BatchWriter output, Buffer source, int recordOffset, long keyHigh, int keyLow) {
    Buffer target = output.getBuffer();
    int bodyOffset = output.getBodyOffset();
    int bodyLength =
        BatchLayout.getRecordLength(source, recordOffset) - BatchLayout.RECORD_HEADER_BYTES;
    target.putBytes(bodyOffset, source, recordOffset + BatchLayout.RECORD_HEADER_BYTES, bodyLength);
    target.putInt(bodyOffset, (char) target.getShort(bodyOffset) | IS_ORDER_DAY);
    target.putLong(bodyOffset + KEY_OFFSET, keyHigh);
    target.putInt(bodyOffset + KEY_OFFSET + Long.BYTES, keyLow);
    output.endRecord(BatchLayout.getRecordType(source, recordOffset), bodyLength);
  }

  /** Returns whether {@code typeCode} is that of a forwarded request. */
  public static boolean isForwarded(int typeCode) {
    return typeCode >= ORDER_CODE && typeCode < END_CODE;
  }

  /** For fault tests: makes the request that {@code input} is on name an unknown account. */
  public static void clearAccount(BatchReader input) {
    byte[] bytes = input.getBuffer().byteArray();
    int offset = getAccountOffset(input.getType(), input.getBodyOffset());
    Arrays.fill(bytes, offset, offset + decodeLength(bytes[input.getBodyOffset()]), (byte) 0);
  }

  /** One word is faster than an array copy. The bytes after the symbol are arbitrary. */
  private static void copySymbol(
      byte[] source, int sourceOffset, int length, byte[] target, int targetOffset) {
    if (length <= Long.BYTES && sourceOffset + Long.BYTES <= source.length) {
      ByteArrays.putLong(target, targetOffset, ByteArrays.getLong(source, sourceOffset));
    } else {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
    }
  }

  /** Returns the offset of the account, which follows the key if the type has one. */
  public static int getAccountOffset(int typeCode, int bodyOffset) {
    return bodyOffset + KEY_OFFSET + (KEY_BYTES & ((typeCode - DEPOSIT_CODE) >> 31));
  }

  /** Uses the exponent of a double, because C1 has no instruction for the leading zeros. */
  private static int encodeLength(long value) {
    // The sign bit makes the exponent of a negative value exceed all others.
    int bitCount = (int) (Double.doubleToRawLongBits((double) value) >>> 52) - 1022;
    return Math.min(Math.max(bitCount + 7, 0) >>> 3, LENGTH_MASK);
  }

  /** Decodes the length code in the lowest bits of {@code bits}. */
  public static int decodeLength(int bits) {
    int code = bits & LENGTH_MASK;
    return code + ((code + 1) >>> LENGTH_BITS);
  }
}

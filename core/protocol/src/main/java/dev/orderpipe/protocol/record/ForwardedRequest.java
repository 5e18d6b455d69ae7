package dev.orderpipe.protocol.record;

import static dev.orderpipe.protocol.ByteArrays.getLongBefore;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.protocol.Limits;
import java.util.Arrays;

/**
 * The codec of a new request that the order stage forwards to the risk stage: {@link
 * RecordType#NEW_ORDER} and the other {@code NEW_} types. An instance holds the fields that it read
 * last. All types share one layout, so decoding does not branch on the type:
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
public class ForwardedRequest {
  public static final int SYMBOL_WORD_COUNT = Limits.MAX_SYMBOL_LENGTH / Long.BYTES;

  private static final int DAY_OFFSET = 2;
  private static final int KEY_OFFSET = 4;
  private static final int KEY_BYTES = 12;
  private static final int OWN_IDENTITY_BYTES = KEY_BYTES + Short.BYTES;

  // The longest bodies.
  static final int MAX_TRANSFER_BYTES = KEY_OFFSET + 2 * Long.BYTES;
  static final int MAX_CANCEL_BYTES =
      KEY_OFFSET + KEY_BYTES + Long.BYTES + Limits.MAX_SYMBOL_LENGTH;
  static final int MAX_FILL_BYTES = MAX_CANCEL_BYTES + 2 * Long.BYTES;
  static final int MAX_ORDER_BYTES = MAX_FILL_BYTES + Long.BYTES + 1;
  static final int MAX_REPLACE_BYTES = MAX_ORDER_BYTES + OWN_IDENTITY_BYTES;

  // The descriptor. A length code is the number of bytes, except that 7 stands for 8.
  private static final int LENGTH_BITS = 3;
  private static final int LENGTH_MASK = 7;
  private static final int SIDE_SHIFT = 3 * LENGTH_BITS;
  private static final int SIDE_MASK = 3;
  private static final int IS_PERMANENT = 1 << 11;
  private static final int HAS_CLIENT = 1 << 12;
  private static final int IS_ORDER_DAY = 1 << 13;
  private static final int HAS_EXTENSION = 1 << 14;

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

  /** With the epoch day in its upper half. */
  private int descriptor;

  private long keyHigh;
  private int keyLow;
  private long account;
  private long quantity;
  private long priceOrAmount;
  private long clientHash;
  private int variant;
  private boolean isReplace;
  private long ownKeyHigh;
  private int ownKeyLow;
  private int ownEpochDay;
  private int symbolLength;
  private long firstSymbolWord;
  private final long[] longSymbolWords = new long[SYMBOL_WORD_COUNT];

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

  /** Decodes the forwarded request that {@code input} is on. */
  public ForwardedRequest read(BatchReader input) {
    byte[] source = input.getBuffer().byteArray();
    int bodyOffset = input.getBodyOffset();
    int endOffset = bodyOffset + input.getBodyLength();
    int header = ByteArrays.getInt(source, bodyOffset);
    descriptor = header;
    int keyOffset = getKeyOffset(input.getType(), bodyOffset);
    keyHigh = ByteArrays.getLong(source, keyOffset);
    keyLow = ByteArrays.getInt(source, keyOffset + Long.BYTES);
    int length = decodeLength(header);
    int offset = keyOffset + KEY_BYTES + length;
    account = getLongBefore(source, offset, length);
    length = decodeLength(header >>> LENGTH_BITS);
    offset += length;
    quantity = getLongBefore(source, offset, length);
    length = decodeLength(header >>> (2 * LENGTH_BITS));
    offset += length;
    priceOrAmount = getLongBefore(source, offset, length);
    clientHash = 0;
    if ((header & HAS_CLIENT) != 0) {
      clientHash = ByteArrays.getLong(source, offset);
      offset += Long.BYTES;
    }
    variant = 0;
    isReplace = false;
    if ((header & HAS_EXTENSION) != 0) {
      endOffset = readExtension(source, endOffset, input.getType());
    }
    symbolLength = endOffset - offset;
    if (symbolLength <= Long.BYTES) {
      firstSymbolWord = getLongBefore(source, endOffset, symbolLength);
    } else {
      readLongSymbol(source, offset);
    }
    return this;
  }

  public long getAccount() {
    return account;
  }

  public long getKeyHigh() {
    return keyHigh;
  }

  public int getKeyLow() {
    return keyLow;
  }

  public int getEpochDay() {
    return descriptor >>> (DAY_OFFSET * Byte.SIZE);
  }

  public boolean isOrderDay() {
    return (descriptor & IS_ORDER_DAY) != 0;
  }

  public boolean isPermanent() {
    return (descriptor & IS_PERMANENT) != 0;
  }

  public long getQuantity() {
    return quantity;
  }

  public long getPriceOrAmount() {
    return priceOrAmount;
  }

  /** Returns the code of the {@link Side}, or 0. */
  public int getSideCode() {
    return (descriptor >>> SIDE_SHIFT) & SIDE_MASK;
  }

  public long getClientHash() {
    return clientHash;
  }

  public boolean isReplace() {
    return isReplace;
  }

  /** See {@link RequestVariants}. */
  public int getVariant() {
    return variant;
  }

  /** With {@link #getOwnKeyLow}, the key of a replace's own ID. Arbitrary for another type. */
  public long getOwnKeyHigh() {
    return ownKeyHigh;
  }

  public int getOwnKeyLow() {
    return ownKeyLow;
  }

  /** Returns the date with which a replace was sent, or 0. Arbitrary for another type. */
  public int getOwnEpochDay() {
    return ownEpochDay;
  }

  public int getSymbolLength() {
    return symbolLength;
  }

  /** Returns 8 characters of the symbol, little-endian and padded with zeros. */
  public long getSymbolWord(int index) {
    if (symbolLength > Long.BYTES) {
      return longSymbolWords[index];
    }
    return index == 0 ? firstSymbolWord : 0;
  }

  /** Returns the extension's offset. */
  private int readExtension(byte[] source, int endOffset, int typeCode) {
    variant = source[endOffset - 1];
    isReplace = typeCode == REPLACE_CODE;
    if (!isReplace) {
      return endOffset - 1;
    }
    int offset = endOffset - 1 - OWN_IDENTITY_BYTES;
    ownKeyHigh = ByteArrays.getLong(source, offset);
    ownKeyLow = ByteArrays.getInt(source, offset + Long.BYTES);
    ownEpochDay = (char) ByteArrays.getShort(source, offset + KEY_BYTES);
    return offset;
  }

  private void readLongSymbol(byte[] source, int offset) {
    for (int i = 0; i < SYMBOL_WORD_COUNT; i++) {
      int end = Math.min((i + 1) * Long.BYTES, symbolLength);
      longSymbolWords[i] = getLongBefore(source, offset + end, Math.max(0, end - i * Long.BYTES));
    }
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

  private static int getAccountOffset(int typeCode, int bodyOffset) {
    return bodyOffset + KEY_OFFSET + (KEY_BYTES & ((typeCode - DEPOSIT_CODE) >> 31));
  }

  /** For a type without a key it returns an earlier offset, which still is inside the batch. */
  private static int getKeyOffset(int typeCode, int bodyOffset) {
    return getAccountOffset(typeCode, bodyOffset) - KEY_BYTES;
  }

  /** Uses the exponent of a double, because C1 has no instruction for the leading zeros. */
  private static int encodeLength(long value) {
    // The sign bit makes the exponent of a negative value exceed all others.
    int bitCount = (int) (Double.doubleToRawLongBits((double) value) >>> 52) - 1022;
    return Math.min(Math.max(bitCount + 7, 0) >>> 3, LENGTH_MASK);
  }

  /** Decodes the length code in the lowest bits of {@code bits}. */
  private static int decodeLength(int bits) {
    int code = bits & LENGTH_MASK;
    return code + ((code + 1) >>> LENGTH_BITS);
  }
}

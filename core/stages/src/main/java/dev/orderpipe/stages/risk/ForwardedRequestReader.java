package dev.orderpipe.stages.risk;

import static dev.orderpipe.protocol.record.ForwardedRequest.DAY_OFFSET;
import static dev.orderpipe.protocol.record.ForwardedRequest.HAS_CLIENT;
import static dev.orderpipe.protocol.record.ForwardedRequest.HAS_EXTENSION;
import static dev.orderpipe.protocol.record.ForwardedRequest.IS_ORDER_DAY;
import static dev.orderpipe.protocol.record.ForwardedRequest.IS_PERMANENT;
import static dev.orderpipe.protocol.record.ForwardedRequest.KEY_BYTES;
import static dev.orderpipe.protocol.record.ForwardedRequest.KEY_OFFSET;
import static dev.orderpipe.protocol.record.ForwardedRequest.LENGTH_BITS;
import static dev.orderpipe.protocol.record.ForwardedRequest.LENGTH_MASK;
import static dev.orderpipe.protocol.record.ForwardedRequest.OWN_IDENTITY_BYTES;
import static dev.orderpipe.protocol.record.ForwardedRequest.REPLACE_CODE;
import static dev.orderpipe.protocol.record.ForwardedRequest.SIDE_MASK;
import static dev.orderpipe.protocol.record.ForwardedRequest.SIDE_SHIFT;
import static dev.orderpipe.protocol.record.ForwardedRequest.decodeLength;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.storage.block.RawMemory;
import java.util.stream.IntStream;

/**
 * Holds the fields of the {@link ForwardedRequest} that it decoded last. It reads off-heap memory,
 * because bounds checks would double its instructions.
 */
public class ForwardedRequestReader {
  /** Whatever a body contains, {@link #read} stays within this distance of its start. */
  public static final int MAX_READ_DISTANCE = BatchLayout.MAX_RECORD_BYTES + Long.BYTES;

  /** By length code. */
  private static final long[] VALUE_MASKS =
      IntStream.rangeClosed(0, LENGTH_MASK).mapToLong(code -> toMask(decodeLength(code))).toArray();

  private static final int CLIENT_SHIFT = Integer.numberOfTrailingZeros(HAS_CLIENT);
  private static final int EXTENSION_SHIFT = Integer.numberOfTrailingZeros(HAS_EXTENSION);

  /** With the epoch day in its upper half. */
  private int descriptor;

  private long keyHigh;
  private int keyLow;
  private long account;
  private long quantity;
  private long priceOrAmount;
  private long clientHash;
  private int variant;
  private int symbolLength;
  private long firstSymbolWord;

  // Are set only for a symbol of over 8 characters.
  private long secondSymbolWord;
  private long thirdSymbolWord;

  // Are set only for a replace.
  private long ownKeyHigh;
  private int ownKeyLow;
  private int ownEpochDay;

  /** Decodes the body at the address {@code body}. It branches only for rare fields. */
  public final void read(int typeCode, long body, int bodyLength) {
    int header = RawMemory.getInt(body);
    descriptor = header;
    keyHigh = RawMemory.getLong(body + KEY_OFFSET);
    keyLow = RawMemory.getInt(body + KEY_OFFSET + Long.BYTES);
    long address = body + ForwardedRequest.getAccountOffset(typeCode, 0);
    account = RawMemory.getLong(address) & VALUE_MASKS[header & LENGTH_MASK];
    address += decodeLength(header);
    quantity = RawMemory.getLong(address) & VALUE_MASKS[(header >>> LENGTH_BITS) & LENGTH_MASK];
    address += decodeLength(header >>> LENGTH_BITS);
    int priceCode = (header >>> (2 * LENGTH_BITS)) & LENGTH_MASK;
    priceOrAmount = RawMemory.getLong(address) & VALUE_MASKS[priceCode];
    address += decodeLength(priceCode);
    long clientMask = -((header >>> CLIENT_SHIFT) & 1L);
    clientHash = RawMemory.getLong(address) & clientMask;
    address += clientMask & Long.BYTES;
    int variantLength = (header >>> EXTENSION_SHIFT) & 1;
    long end = body + bodyLength - variantLength;
    variant = (byte) RawMemory.getInt(end) & -variantLength;
    if (typeCode == REPLACE_CODE) {
      end = readOwnIdentity(end - OWN_IDENTITY_BYTES);
    }
    int length = (int) (end - address);
    symbolLength = length;
    if (length >= 0 && length <= Long.BYTES) {
      firstSymbolWord = RawMemory.getLong(address) & toMask(length);
    } else {
      readLongSymbol(address, length);
    }
  }

  public final long getAccount() {
    return account;
  }

  /** Is arbitrary for a type without an order key. */
  public final long getKeyHigh() {
    return keyHigh;
  }

  public final int getKeyLow() {
    return keyLow;
  }

  public final int getEpochDay() {
    return descriptor >>> (DAY_OFFSET * Byte.SIZE);
  }

  public final boolean isOrderDay() {
    return (descriptor & IS_ORDER_DAY) != 0;
  }

  public final boolean isPermanent() {
    return (descriptor & IS_PERMANENT) != 0;
  }

  public final long getQuantity() {
    return quantity;
  }

  public final long getPriceOrAmount() {
    return priceOrAmount;
  }

  /** Returns the code of the {@link Side}, or 0. */
  public final int getSideCode() {
    return (descriptor >>> SIDE_SHIFT) & SIDE_MASK;
  }

  public final long getClientHash() {
    return clientHash;
  }

  /** See {@link RequestVariants}. */
  public final int getVariant() {
    return variant;
  }

  /** With {@link #getOwnKeyLow}, the key of a replace's own ID. */
  public final long getOwnKeyHigh() {
    return ownKeyHigh;
  }

  public final int getOwnKeyLow() {
    return ownKeyLow;
  }

  /** Returns the date with which a replace was sent, or 0. */
  public final int getOwnEpochDay() {
    return ownEpochDay;
  }

  public final int getSymbolLength() {
    return symbolLength;
  }

  /** Returns 8 characters of the symbol, little-endian and padded with zeros. */
  public final long getSymbolWord(int index) {
    if (index == 0) {
      return firstSymbolWord;
    }
    return symbolLength <= Long.BYTES ? 0 : index == 1 ? secondSymbolWord : thirdSymbolWord;
  }

  private long readOwnIdentity(long address) {
    ownKeyHigh = RawMemory.getLong(address);
    ownKeyLow = RawMemory.getInt(address + Long.BYTES);
    ownEpochDay = RawMemory.getChar(address + KEY_BYTES);
    return address;
  }

  private void readLongSymbol(long address, int length) {
    Invariants.check(
        length > 0 && length <= Limits.MAX_SYMBOL_LENGTH, "a symbol's length is valid", length, 0);
    firstSymbolWord = RawMemory.getLong(address);
    secondSymbolWord = readSymbolWord(address + Long.BYTES, length - Long.BYTES);
    thirdSymbolWord = readSymbolWord(address + 2 * Long.BYTES, length - 2 * Long.BYTES);
  }

  private static long readSymbolWord(long address, int remainingLength) {
    return RawMemory.getLong(address) & toMask(Math.max(0, Math.min(remainingLength, Long.BYTES)));
  }

  /** {@code length} is 0 to 8 bytes. It shifts twice, because a shift by 64 changes nothing. */
  private static long toMask(int length) {
    int halfShift = length * (Byte.SIZE / 2);
    return ~(-1L << halfShift << halfShift);
  }
}

package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;

/**
 * The codec of the packed fields that follow the fixed ones in the two most frequent records of the
 * order stage. An instance holds the fields that it read last.
 *
 * <p>A {@code NewOrder} has 7 bytes with its {@link Instruments instrument} and the lengths of
 * quantity and price, then those two without their leading zero bytes, and then its client's hash
 * unless that is 0. A {@code NewCancel} has the expected instrument in 7 bytes unless that is 0. If
 * its order may be from a snapshot of format 2, the order's sequence number follows. With an
 * instrument, so do the order's fingerprint and the key of that hash.
 */
public final class OrderFields {
  private static final int FIXED_BYTES = NewOrderEncoder.BLOCK_LENGTH;
  private static final int INSTRUMENT_BYTES = 7;
  private static final int LENGTH_BITS = 3;

  static final int MAX_CANCEL_BYTES = FIXED_BYTES + INSTRUMENT_BYTES + 3 * Long.BYTES;

  private long instrument;
  private long quantity;
  private long price;
  private long clientHash;
  private long orderSequence;
  private long orderFingerprint;
  private long fingerprintKey;

  /** Returns the length of the body at {@code bodyOffset}. Overwrites up to 8 bytes after it. */
  public static int writeOrder(LegacyRequestReader order, Buffer target, int bodyOffset) {
    long quantity = order.getQuantity();
    long price = order.getPrice();
    int quantityBytes = countBytes(quantity);
    int priceBytes = countBytes(price);
    long lengths = (quantityBytes - 1) | ((priceBytes - 1L) << LENGTH_BITS);
    int offset = bodyOffset + FIXED_BYTES;
    target.putLong(offset, Instruments.pack(order) | (lengths << Instruments.BITS));
    offset += INSTRUMENT_BYTES;
    target.putLong(offset, quantity);
    target.putLong(offset + quantityBytes, price);
    offset += quantityBytes + priceBytes;
    return writeUnlessZero(order.getClientHash(), Long.BYTES, target, offset) - bodyOffset;
  }

  /** Like {@link #writeOrder}. */
  public static int writeCancel(LegacyRequestReader cancel, Buffer target, int bodyOffset) {
    return writeUnlessZero(
            Instruments.pack(cancel), INSTRUMENT_BYTES, target, bodyOffset + FIXED_BYTES)
        - bodyOffset;
  }

  /**
   * Extends the body of {@code length} bytes from {@link #writeCancel}. Returns its new length.
   *
   * @param sequence is negated if the order's quantity is to be compared with its fills
   */
  public static int appendOrderEntry(
      long sequence, long fingerprint, long fingerprintKey, BatchWriter output, int length) {
    Buffer target = output.getBuffer();
    int offset = output.getBodyOffset() + length;
    target.putLong(offset, sequence);
    if (length == FIXED_BYTES) {
      return length + Long.BYTES;
    }
    target.putLong(offset + Long.BYTES, fingerprint);
    target.putLong(offset + 2 * Long.BYTES, fingerprintKey);
    return MAX_CANCEL_BYTES;
  }

  public void readOrder(BatchReader input) {
    Buffer source = input.getBuffer();
    int offset = input.getBodyOffset() + FIXED_BYTES;
    long header = readValue(source, offset, INSTRUMENT_BYTES);
    int lengths = (int) (header >>> Instruments.BITS);
    int quantityBytes = 1 + (lengths & ((1 << LENGTH_BITS) - 1));
    int priceBytes = 1 + (lengths >>> LENGTH_BITS);
    instrument = header & Instruments.MASK;
    offset += INSTRUMENT_BYTES;
    quantity = readValue(source, offset, quantityBytes);
    price = readValue(source, offset + quantityBytes, priceBytes);
    offset += quantityBytes + priceBytes;
    clientHash =
        offset < input.getBodyOffset() + input.getBodyLength() ? source.getLong(offset) : 0;
  }

  public void readCancel(BatchReader input) {
    Buffer source = input.getBuffer();
    int offset = input.getBodyOffset() + FIXED_BYTES;
    int length = input.getBodyLength() - FIXED_BYTES;
    int instrumentBytes = length % Long.BYTES;
    instrument = instrumentBytes == 0 ? 0 : readValue(source, offset, INSTRUMENT_BYTES);
    offset += instrumentBytes;
    orderSequence = length < Long.BYTES ? 0 : source.getLong(offset);
    if (input.getBodyLength() == MAX_CANCEL_BYTES) {
      orderFingerprint = source.getLong(offset + Long.BYTES);
      fingerprintKey = source.getLong(offset + 2 * Long.BYTES);
    }
  }

  public long getInstrument() {
    return instrument;
  }

  public long getQuantity() {
    return quantity;
  }

  public long getPrice() {
    return price;
  }

  public long getClientHash() {
    return clientHash;
  }

  public long getOrderSequence() {
    return Math.abs(orderSequence);
  }

  /** Returns whether a migrated order counts as filled once its fills reach its quantity. */
  public boolean comparesFilledQuantity() {
    return orderSequence < 0;
  }

  /** Requires a cancel with an instrument and an order's sequence number. */
  public long getOrderFingerprint() {
    return orderFingerprint;
  }

  /** Returns the hash key of {@link #getOrderFingerprint}. */
  public long getFingerprintKey() {
    return fingerprintKey;
  }

  private static int countBytes(long value) {
    return Long.BYTES - (Long.numberOfLeadingZeros(value) >>> 3);
  }

  private static int writeUnlessZero(long value, int length, Buffer target, int offset) {
    target.putLong(offset, value);
    return value == 0 ? offset : offset + length;
  }

  /** Reads the 8 bytes that end with the value, because the buffer may end there. */
  private static long readValue(Buffer source, int offset, int length) {
    return source.getLong(offset + length - Long.BYTES) >>> (Long.SIZE - length * Byte.SIZE);
  }
}

package dev.orderpipe.migration.index;

/**
 * A cache line that refers to the newest 16 entries whose keys select it, newest first. An insert
 * shifts the oldest slot out, so a table of buckets is never cleared or rehashed.
 *
 * <p>Layout: a tag of 8 key bits per slot, then a reference of 24 bits per slot.
 */
final class Bucket {
  static final int BYTES = 64;
  static final int OLDEST_SLOT = 15;
  static final int REFERENCE_MASK = (1 << 24) - 1;

  private static final int REFERENCE_BYTES = 3;
  private static final int REFERENCES_OFFSET = 2 * Long.BYTES;
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  /** A multiplication by it gathers the highest bit of each byte in the highest byte. */
  private static final long GATHERING_FACTOR = 0x0002_0408_1020_4081L;

  private Bucket() {}

  /** Returns one bit per slot, which is set at least for the slots with the tag of the key. */
  static int matchSlots(long address, long keyHigh) {
    long tags = (keyHigh & 0xff) * EACH_BYTE;
    return findZeroBytes(RawMemory.getLong(address) ^ tags)
        | (findZeroBytes(RawMemory.getLong(address + Long.BYTES) ^ tags) << Long.BYTES);
  }

  static int getReference(long address, int slot) {
    int offset = REFERENCES_OFFSET + slot * REFERENCE_BYTES;
    return RawMemory.getInt(address + offset - 1) >>> Byte.SIZE;
  }

  static void push(long address, long keyHigh, int reference) {
    shiftWord(address + Long.BYTES, Byte.SIZE, shiftWord(address, Byte.SIZE, keyHigh & 0xff));
    long carry = reference & REFERENCE_MASK;
    for (int offset = REFERENCES_OFFSET; offset < BYTES; offset += Long.BYTES) {
      carry = shiftWord(address + offset, REFERENCE_BYTES * Byte.SIZE, carry);
    }
  }

  /** Shifts {@code carry} into the word at {@code address}, and returns the bits shifted out. */
  private static long shiftWord(long address, int bitCount, long carry) {
    long word = RawMemory.getLong(address);
    RawMemory.putLong(address, (word << bitCount) | carry);
    return word >>> (Long.SIZE - bitCount);
  }

  private static int findZeroBytes(long word) {
    long highestBits = (word - EACH_BYTE) & ~word & (EACH_BYTE << 7);
    return (int) ((highestBits * GATHERING_FACTOR) >>> (Long.SIZE - Byte.SIZE));
  }
}

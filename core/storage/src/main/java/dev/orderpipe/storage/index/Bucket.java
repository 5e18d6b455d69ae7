package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.RawMemory;

/**
 * A cache line that refers to the newest 15 entries whose keys select it. An insert overwrites the
 * oldest slot, so a table of buckets is never cleared or rehashed.
 *
 * <p>Layout: a tag of 8 key bits per slot, one byte with the index of the newest slot, and a
 * reference of 24 bits per slot. Any initial content is valid.
 */
final class Bucket {
  static final int BYTES = 64;
  static final int SLOT_COUNT = 15;
  static final int REFERENCE_MASK = (1 << 24) - 1;

  private static final int NEWEST_SLOT_OFFSET = SLOT_COUNT;
  private static final int SLOT_MASK = 15;
  private static final int REFERENCE_BYTES = 3;
  private static final int REFERENCES_OFFSET = 2 * Long.BYTES;
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

  /** A multiplication by it gathers the highest bit of each byte in the highest byte. */
  private static final long GATHERING_FACTOR = 0x0002_0408_1020_4081L;

  private Bucket() {}

  /**
   * Returns one bit per slot, which is set at least for the slots with the tag of the key.
   *
   * @param firstWord the bucket's first 8 bytes
   * @param secondWord its next 8 bytes
   */
  static int matchSlots(long firstWord, long secondWord, long keyHigh) {
    long tags = (keyHigh & 0xff) * EACH_BYTE;
    return (findZeroBytes(firstWord ^ tags) | (findZeroBytes(secondWord ^ tags) << Long.BYTES))
        & ((1 << SLOT_COUNT) - 1);
  }

  static int getOldestSlot(long secondWord) {
    return getNextSlot((int) (secondWord >>> (Long.SIZE - Byte.SIZE)) & SLOT_MASK);
  }

  static int getReference(long address, int slot) {
    return RawMemory.getInt(address + (REFERENCES_OFFSET - 1) + slot * (long) REFERENCE_BYTES)
        >>> Byte.SIZE;
  }

  /** Overwrites the oldest slot, and returns the reference that was the newest. */
  static int push(long address, long keyHigh, int reference) {
    int previousSlot = RawMemory.getByte(address + NEWEST_SLOT_OFFSET) & SLOT_MASK;
    int previousReference = getReference(address, previousSlot);
    int slot = getNextSlot(previousSlot);
    RawMemory.putByte(address + NEWEST_SLOT_OFFSET, (byte) slot);
    RawMemory.putByte(address + slot, (byte) keyHigh);
    long referenceAddress = address + REFERENCES_OFFSET + slot * (long) REFERENCE_BYTES;
    RawMemory.putShort(referenceAddress, (short) reference);
    RawMemory.putByte(referenceAddress + Short.BYTES, (byte) (reference >>> Short.SIZE));
    return previousReference;
  }

  /** Has no branch, which would be mispredicted. */
  private static int getNextSlot(int slot) {
    return (slot + 1) & ((slot + 1 - SLOT_COUNT) >> (Integer.SIZE - 1));
  }

  private static int findZeroBytes(long word) {
    return (int) ((((word - EACH_BYTE) & ~word & (EACH_BYTE << 7)) * GATHERING_FACTOR) >>> 56);
  }
}

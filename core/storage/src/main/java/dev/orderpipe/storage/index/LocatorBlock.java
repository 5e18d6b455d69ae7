package dev.orderpipe.storage.index;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.RawMemory;
import java.util.Arrays;

/**
 * The Elias-Fano encoding of ascending values. A value is a slot followed by a remainder, and the
 * remainder's last {@code level} bits are the offset of a run within its locator.
 *
 * <p>Layout: the value count (2 bytes); a bitmap with, for each slot, a zero and then a one per
 * value, and a final zero; the remainders, bit-packed.
 */
final class LocatorBlock {
  /** An absent key matches each run with a probability of 2^-19. */
  static final int REMAINDER_BITS = 19;

  static final int REMAINDER_MASK = (1 << REMAINDER_BITS) - 1;
  private static final int BITMAP_OFFSET = Short.BYTES;

  private LocatorBlock() {}

  static int getLength(int slotBits, int count) {
    return getRemaindersOffset(slotBits, count) + toBytes(count * REMAINDER_BITS);
  }

  /** Encodes {@code count} values from {@code first} on, ignoring any bits above their slots. */
  static void encode(int[] values, int first, int count, int slotBits, Block target) {
    Buffer buffer = target.reset(getLength(slotBits, count));
    int remaindersOffset = getRemaindersOffset(slotBits, count);
    Arrays.fill(buffer.byteArray(), BITMAP_OFFSET, remaindersOffset, (byte) 0);
    buffer.putShort(0, (short) count);
    encodeBitmap(values, first, count, (1 << slotBits) - 1, buffer);
    encodeRemainders(values, first, count, remaindersOffset, buffer);
  }

  /** Stores all values of {@code source} in {@code target}, and returns their number. */
  static int decode(Block source, int slotBits, int[] target) {
    Buffer buffer = source.getBuffer();
    int count = buffer.getShort(0);
    int remaindersOffset = getRemaindersOffset(slotBits, count);
    int i = 0;
    for (int firstBit = 0; i < count; firstBit += Long.SIZE) {
      long word = buffer.getLong(BITMAP_OFFSET + (firstBit >>> 3));
      for (; word != 0 && i < count; word &= word - 1, i++) {
        int slot = firstBit + Long.numberOfTrailingZeros(word) - 1 - i;
        int packed = buffer.getInt(remaindersOffset + getRemainderOffset(i));
        target[i] = (slot << REMAINDER_BITS) | unpackRemainder(packed, i * REMAINDER_BITS);
      }
    }
    return count;
  }

  /** Returns about the last address that {@link #locateSlot} reads for {@code value}. */
  static long estimateSlotAddress(long blockAddress, int value) {
    int expectedBit = 2 * (value >>> REMAINDER_BITS);
    return blockAddress + BITMAP_OFFSET + toBytes(expectedBit) + Long.BYTES;
  }

  /**
   * Returns where the remainders in the slot of {@code value} are: their count in the upper half,
   * and their bit position within the block in the lower half.
   */
  static int locateSlot(long blockAddress, int slotBits, int value) {
    int slot = value >>> REMAINDER_BITS;
    long bitmapAddress = blockAddress + BITMAP_OFFSET;
    int firstBit = selectZero(bitmapAddress, slot) + 1;
    int remaindersOffset = getRemaindersOffset(slotBits, (short) RawMemory.getInt(blockAddress));
    int position = remaindersOffset * Byte.SIZE + (firstBit - 1 - slot) * REMAINDER_BITS;
    return (countOnes(bitmapAddress, firstBit) << Short.SIZE) | position;
  }

  static int getRemainderCount(int slotLocation) {
    return slotLocation >>> Short.SIZE;
  }

  static long getRemaindersAddress(long blockAddress, int slotLocation) {
    return blockAddress + ((char) slotLocation >>> 3);
  }

  /** Returns the slot's remainder number {@code index}. */
  static int getRemainder(long remaindersAddress, int slotLocation, int index) {
    int position = (slotLocation & 7) + index * REMAINDER_BITS;
    return unpackRemainder(RawMemory.getInt(remaindersAddress + (position >>> 3)), position);
  }

  /**
   * Returns false only if no remainder of the slot equals {@code value} in the bits of {@code
   * mask}. It tests three remainders whatever the slot's count, which avoids an unpredictable
   * branch.
   *
   * @param firstBytes the 8 bytes at the slot's {@link #getRemaindersAddress}
   */
  static boolean mayMatch(long firstBytes, int slotLocation, int value, int mask) {
    long remainders = firstBytes >>> (slotLocation & 7);
    return getRemainderCount(slotLocation) > 3
        || ((remainders ^ value) & mask) == 0
        || (((remainders >>> REMAINDER_BITS) ^ value) & mask) == 0
        || (((remainders >>> (2 * REMAINDER_BITS)) ^ value) & mask) == 0;
  }

  /** May overwrite the start of the remainders. */
  private static void encodeBitmap(
      int[] values, int first, int count, int slotMask, Buffer target) {
    long word = 0;
    int wordIndex = 0;
    for (int i = 0; i < count; i++) {
      int bit = ((values[first + i] >>> REMAINDER_BITS) & slotMask) + 1 + i;
      if (bit >= (wordIndex + 1) * Long.SIZE) {
        target.putLong(BITMAP_OFFSET + wordIndex * Long.BYTES, word);
        wordIndex = bit / Long.SIZE;
        word = 0;
      }
      word |= 1L << bit;
    }
    target.putLong(BITMAP_OFFSET + wordIndex * Long.BYTES, word);
  }

  /** Stores two remainders at a time, together with the bits that did not fill the last byte. */
  private static void encodeRemainders(
      int[] values, int first, int count, int offset, Buffer target) {
    long pendingBits = 0;
    for (int i = 0, position = 0; i < count; i += 2, position += 2 * REMAINDER_BITS) {
      long second = i + 1 < count ? values[first + i + 1] & REMAINDER_MASK : 0;
      long pair = (values[first + i] & REMAINDER_MASK) | (second << REMAINDER_BITS);
      pendingBits |= pair << (position & 7);
      target.putLong(offset + (position >>> 3), pendingBits);
      pendingBits >>>= ((position & 7) + 2 * REMAINDER_BITS) & -Byte.SIZE;
    }
  }

  /** Returns the number of consecutive ones in the bitmap from {@code firstBit} on. */
  private static int countOnes(long bitmapAddress, int firstBit) {
    int bits = RawMemory.getInt(bitmapAddress + (firstBit >>> 3)) >>> (firstBit & 7);
    int count = Integer.numberOfTrailingZeros(~bits);
    return count < Short.SIZE ? count : count + countOnes(bitmapAddress, firstBit + count);
  }

  /** Returns the position in the bitmap of the zero that has {@code rank} zeros before it. */
  private static int selectZero(long bitmapAddress, int rank) {
    int remainingRank = rank;
    for (int firstBit = 0; ; firstBit += Long.SIZE) {
      long zeros = ~RawMemory.getLong(bitmapAddress + (firstBit >>> 3));
      int zeroCount = Long.bitCount(zeros);
      if (remainingRank < zeroCount) {
        return firstBit + Long.numberOfTrailingZeros(Long.expand(1L << remainingRank, zeros));
      }
      remainingRank -= zeroCount;
    }
  }

  private static int getRemaindersOffset(int slotBits, int count) {
    return BITMAP_OFFSET + toBytes((1 << slotBits) + count + 1);
  }

  private static int getRemainderOffset(int index) {
    return (index * REMAINDER_BITS) >>> 3;
  }

  private static int unpackRemainder(int packed, int bitPosition) {
    return (packed >>> (bitPosition & 7)) & REMAINDER_MASK;
  }

  private static int toBytes(int bitCount) {
    return (bitCount + 7) >>> 3;
  }
}

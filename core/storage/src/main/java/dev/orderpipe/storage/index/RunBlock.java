package dev.orderpipe.storage.index;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.storage.block.Block;

/**
 * A block of a run file: the entries whose keys have the same leading bits.
 *
 * <p>Layout: the lowest sequence number (8 bytes), the length of an entry (1 byte), and the
 * entries. An entry has the key's low part, the fingerprint, the key's high part without the whole
 * bytes that the block index implies, and the sequence number's offset from the lowest in as few
 * bytes as the block needs. That is 22 bytes in a run that spans at most 2^23 sequence numbers.
 *
 * <p>If any entry has tags, the highest bit of the length is set. Each offset is then shifted left
 * by one bit, which says whether 8 bytes of tags follow that entry.
 */
final class RunBlock {
  private static final int ENTRY_LENGTH_OFFSET = Long.BYTES;
  private static final int HEADER_BYTES = ENTRY_LENGTH_OFFSET + 1;
  private static final int ENTRY_LENGTH_BITS = 7;
  private static final int FINGERPRINT_OFFSET = Integer.BYTES;
  private static final int KEY_HIGH_OFFSET = FINGERPRINT_OFFSET + Long.BYTES;

  private final int keyHighBytes;
  private final int sequenceOffset;

  RunBlock(IndexLayout layout) {
    keyHighBytes = Long.BYTES - layout.getRunBlockBits() / Byte.SIZE;
    sequenceOffset = KEY_HIGH_OFFSET + keyHighBytes;
  }

  void encode(long[] entryAddresses, int count, Block target) {
    long firstSequence = count == 0 ? 0 : Long.MAX_VALUE;
    long lastSequence = 0;
    int taggedCount = 0;
    for (int i = 0; i < count; i++) {
      long sequence = IndexEntry.getSequence(entryAddresses[i]);
      firstSequence = Math.min(firstSequence, sequence);
      lastSequence = Math.max(lastSequence, sequence);
      taggedCount += getTagFlag(entryAddresses[i]);
    }
    int flagBits = Integer.signum(taggedCount);
    long maxDistance = (lastSequence - firstSequence) << flagBits;
    int unusedBytes = Long.numberOfLeadingZeros(maxDistance | 1) / Byte.SIZE;
    int entryBytes = sequenceOffset + Long.BYTES - unusedBytes;
    Buffer buffer = target.reset(HEADER_BYTES + count * entryBytes + taggedCount * Long.BYTES);
    buffer.putLong(0, firstSequence);
    buffer.putByte(ENTRY_LENGTH_OFFSET, (byte) (entryBytes | (flagBits << ENTRY_LENGTH_BITS)));
    // Each field overwrites the surplus bytes of the one before it.
    for (int i = 0, offset = HEADER_BYTES; i < count; i++) {
      long entry = entryAddresses[i];
      long distance = IndexEntry.getSequence(entry) - firstSequence;
      int tagFlag = getTagFlag(entry);
      buffer.putInt(offset, IndexEntry.getKeyLow(entry));
      buffer.putLong(offset + FINGERPRINT_OFFSET, IndexEntry.getFingerprint(entry));
      buffer.putLong(offset + KEY_HIGH_OFFSET, IndexEntry.getKeyHigh(entry));
      buffer.putLong(offset + sequenceOffset, (distance << flagBits) | tagFlag);
      buffer.putLong(offset + entryBytes, IndexEntry.getTags(entry));
      offset += entryBytes + tagFlag * Long.BYTES;
    }
  }

  /** Sets the values of {@code entry} if {@code block}, which its key selects, has the key. */
  void search(Block block, FoundEntry entry) {
    Buffer buffer = block.getBuffer();
    int lengthField = Byte.toUnsignedInt(buffer.getByte(ENTRY_LENGTH_OFFSET));
    int flagBits = lengthField >>> ENTRY_LENGTH_BITS;
    int entryBytes = lengthField & ((1 << ENTRY_LENGTH_BITS) - 1);
    for (int offset = HEADER_BYTES; offset < block.getLength(); ) {
      int tagFlag = buffer.getByte(offset + sequenceOffset) & flagBits;
      if (buffer.getInt(offset) == entry.keyLow
          && truncate(buffer.getLong(offset + KEY_HIGH_OFFSET) ^ entry.keyHigh, keyHighBytes)
              == 0) {
        long distance =
            truncate(buffer.getLong(offset + sequenceOffset), entryBytes - sequenceOffset)
                >>> flagBits;
        entry.setValues(
            buffer.getLong(0) + distance,
            buffer.getLong(offset + FINGERPRINT_OFFSET),
            tagFlag == 0 ? 0 : buffer.getLong(offset + entryBytes));
        return;
      }
      offset += entryBytes + tagFlag * Long.BYTES;
    }
  }

  private static int getTagFlag(long entryAddress) {
    return Long.signum(IndexEntry.getTags(entryAddress)) & 1;
  }

  private static long truncate(long value, int byteCount) {
    return value & (-1L >>> (Long.SIZE - byteCount * Byte.SIZE));
  }
}

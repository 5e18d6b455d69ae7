package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.FragmentDecoder;

/**
 * Restores the blocks of one node's {@link BlockSplitter}. A block is lost unless its fragments
 * arrive in consecutive datagrams, so it never mixes the bytes of two blocks.
 */
final class BlockAssembler {
  private static final long NO_COUNTER = 0;

  private final FragmentDecoder fragment = new FragmentDecoder();
  private final Buffer compressed;
  private final Buffer block;
  private final BlockCodec codec;
  private long bootId;
  private long nextCounter;
  private int assembledLength;

  /** The datagram in which a block of duplicates is about to start. */
  private long duplicateCounter = NO_COUNTER;

  BlockAssembler(int blockBytes) {
    codec = new BlockCodec(blockBytes);
    compressed = codec.getCompressedBuffer();
    block = new Buffer(blockBytes);
  }

  Buffer getBlock() {
    return block;
  }

  /** Takes the result of a summary, which applies to the next block in the same datagram. */
  void announceBlock(EnvelopeDecoder envelope, boolean isDuplicate) {
    duplicateCounter = isDuplicate ? envelope.counter() : NO_COUNTER;
  }

  /**
   * Returns the length of the block that this fragment completes, 0 if it completes none, or a
   * negative number if it is malformed.
   */
  int addFragment(EnvelopeDecoder envelope, int offset, int length) {
    if (length < FragmentDecoder.BLOCK_LENGTH) {
      return BlockCodec.MALFORMED;
    }
    fragment.wrap(
        envelope.buffer(), offset, FragmentDecoder.BLOCK_LENGTH, FragmentDecoder.SCHEMA_VERSION);
    int start = fragment.startOffset();
    int end = start + length - FragmentDecoder.BLOCK_LENGTH;
    if (end > Math.min(fragment.totalLength(), compressed.capacity())) {
      return BlockCodec.MALFORMED;
    }
    boolean isDuplicate = envelope.counter() == duplicateCounter;
    duplicateCounter = NO_COUNTER;
    if (isDuplicate) {
      assembledLength = 0; // The block's other fragments then continue nothing.
      return 0;
    }
    boolean continuesBlock =
        start == assembledLength
            && envelope.bootId() == bootId
            && envelope.counter() == nextCounter;
    if (start != 0 && !continuesBlock) {
      return 0;
    }
    compressed.putBytes(start, envelope.buffer(), fragment.limit(), end - start);
    assembledLength = end;
    bootId = envelope.bootId();
    nextCounter = envelope.counter() + 1;
    return end == fragment.totalLength() ? codec.decompressBlock(end, block) : 0;
  }
}

package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.codec.EnvelopeDecoder;
import dev.orderpipe.protocol.transport.codec.EnvelopeEncoder;
import dev.orderpipe.protocol.transport.codec.FragmentEncoder;
import dev.orderpipe.protocol.transport.codec.FrameDecoder;
import dev.orderpipe.protocol.transport.codec.FrameEncoder;

/**
 * Turns blocks of messages into few and full datagrams. A block that does not fit the current
 * datagram is compressed and split into fragments.
 */
final class BlockSplitter implements DatagramBuilder.Sink {
  private static final int MAX_SUMMARY_BYTES = 512;

  private final EnvelopeDecoder envelope = new EnvelopeDecoder();
  private final FrameDecoder frame = new FrameDecoder();
  private final FrameEncoder summaryFrame = new FrameEncoder();
  private final Buffer summary = new Buffer(MAX_SUMMARY_BYTES);
  private final FragmentEncoder fragment = new FragmentEncoder();
  private final BlockCodec codec;
  private final DatagramBuilder datagrams;

  BlockSplitter(int blockBytes, DatagramBuilder datagrams) {
    codec = new BlockCodec(blockBytes);
    this.datagrams = datagrams;
  }

  @Override
  public void sendMessages(Buffer block, int end, boolean hasSuccessor) {
    int start = EnvelopeEncoder.BLOCK_LENGTH;
    if (!datagrams.tryAppendMessages(block, start, end - start)) {
      envelope.wrap(block, 0, EnvelopeDecoder.BLOCK_LENGTH, EnvelopeDecoder.SCHEMA_VERSION);
      int skippableEnd = start + envelope.skippableLength();
      if (skippableEnd > start) {
        appendSummary(block, start, skippableEnd);
        appendFragments(block, start, skippableEnd);
      }
      if (!datagrams.tryAppendMessages(block, skippableEnd, end - skippableEnd)) {
        appendFragments(block, skippableEnd, end);
      }
    }
    if (!hasSuccessor) {
      datagrams.flush();
    }
  }

  /** Appends nothing for a block of many short messages. */
  private void appendSummary(Buffer block, int start, int end) {
    int length = 0;
    for (int position = start; position < end; position = frame.limit() + frame.bodyLength()) {
      frame.wrap(block, position, FrameDecoder.BLOCK_LENGTH, FrameDecoder.SCHEMA_VERSION);
      int headerLength = Math.min(frame.bodyLength(), DuplicateFilter.HEADER_BYTES);
      if (length + FrameEncoder.BLOCK_LENGTH + headerLength > summary.capacity()) {
        return;
      }
      summaryFrame.wrap(summary, length).messageType(frame.messageType()).bodyLength(headerLength);
      summary.putBytes(summaryFrame.limit(), block, frame.limit(), headerLength);
      length = summaryFrame.limit() + headerLength;
    }
    datagrams.append(MessageType.BLOCK_SUMMARY, summary, 0, length);
  }

  private void appendFragments(Buffer block, int start, int end) {
    int totalLength = codec.compressBlock(block, start, end - start);
    int offset = 0;
    while (offset < totalLength) {
      // The claim starts the next datagram unless the current one has space for a byte.
      int bodyOffset = datagrams.claim(MessageType.FRAGMENT, FragmentEncoder.BLOCK_LENGTH + 1);
      int length = 1 + datagrams.extendMessage(totalLength - offset - 1);
      fragment.wrap(datagrams.getBuffer(), bodyOffset).totalLength(totalLength).startOffset(offset);
      datagrams.getBuffer().putBytes(fragment.limit(), codec.getCompressedBuffer(), offset, length);
      offset += length;
    }
  }
}

package dev.orderpipe.protocol.transport;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.orderpipe.protocol.Buffer;
import java.lang.ref.Cleaner;

/** Zstandard, to and from one buffer. Only nodes use it, so a client needs no native library. */
final class BlockCodec {
  static final int MALFORMED = -1;

  private static final int COMPRESSION_LEVEL = 1;

  /** Frees the native memory of simulated nodes, which end without their process. */
  private static final Cleaner CLEANER = Cleaner.create();

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final Buffer compressed;

  BlockCodec(int blockBytes) {
    compressed = new Buffer((int) Zstd.compressBound(blockBytes));
    CLEANER.register(this, compressor::close);
    CLEANER.register(this, decompressor::close);
  }

  Buffer getCompressedBuffer() {
    return compressed;
  }

  /** Replaces the content of the compressed buffer, and returns its length. */
  int compressBlock(Buffer block, int offset, int length) {
    return compressor.compressByteArray(
        compressed.byteArray(), 0, compressed.capacity(), block.byteArray(), offset, length);
  }

  /** Expands the compressed buffer into {@code block}. Returns that length, or MALFORMED. */
  int decompressBlock(int compressedLength, Buffer block) {
    try {
      return decompressor.decompressByteArray(
          block.byteArray(), 0, block.capacity(), compressed.byteArray(), 0, compressedLength);
    } catch (ZstdException _) {
      return MALFORMED;
    }
  }
}

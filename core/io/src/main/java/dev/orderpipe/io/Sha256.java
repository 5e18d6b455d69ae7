package dev.orderpipe.io;

/** SHA-256 of messages that begin with one of a few known blocks, as in HMAC. Not thread-safe. */
public interface Sha256 {
  int BLOCK_BYTES = 64;
  int HASH_BYTES = 32;

  /** Returns this implementation's state after the {@link #BLOCK_BYTES} of {@code block}. */
  byte[] hashFirstBlock(byte[] block);

  /**
   * Writes the hash of the block of {@code state}, followed by the {@code length} bytes, to {@code
   * hash}, which may be {@code message}. Allocates nothing.
   */
  void finishHash(byte[] state, byte[] message, int offset, int length, byte[] hash);
}

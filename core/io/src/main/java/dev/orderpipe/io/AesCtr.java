package dev.orderpipe.io;

/**
 * AES-256 in counter mode (NIST SP 800-38A), with a 128-bit big-endian counter. Not thread-safe.
 */
public interface AesCtr {
  int KEY_BYTES = 32;
  int BLOCK_BYTES = 16;

  /** The cipher under one key. */
  interface Keystream {
    /**
     * Encrypts or decrypts {@code length} bytes in place. The initial counter is the block directly
     * behind them. Allocates nothing.
     */
    void applyKeystream(byte[] data, int offset, int length);
  }

  /** The keystreams of one instance share its buffers. The caller must not modify {@code key}. */
  Keystream createKeystream(byte[] key);
}

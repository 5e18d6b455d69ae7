package dev.orderpipe.io;

/** AES-256-GMAC (NIST SP 800-38D). Not thread-safe. */
public interface Gmac {
  int KEY_BYTES = 32;
  int NONCE_BYTES = 12;
  int TAG_BYTES = 16;

  /** Writes the tag of a message, of at most 64 KiB, to the start of {@code tag}. */
  void computeTag(byte[] key, byte[] nonce, byte[] message, int offset, int length, byte[] tag);
}

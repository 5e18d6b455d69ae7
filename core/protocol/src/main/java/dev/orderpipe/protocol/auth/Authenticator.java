package dev.orderpipe.protocol.auth;

import dev.orderpipe.io.Sha256;
import java.util.Arrays;

/**
 * Signs and verifies with HMAC-SHA256 (RFC 2104), truncated to 128 bits. Not thread-safe. It calls
 * SHA-256 itself because {@link javax.crypto.Mac} allocates for every tag.
 */
final class Authenticator {
  static final int TAG_BYTES = 16;

  private final Sha256 sha256;
  private final byte[] innerState;
  private final byte[] outerState;
  private final byte[] computedTag = new byte[Sha256.HASH_BYTES];

  /** A tag is valid only for the same {@code key} and {@code purpose}. */
  Authenticator(Sha256 sha256, Key key, String purpose) {
    this.sha256 = sha256;
    Key derivedKey = key.deriveKey(purpose);
    innerState = sha256.hashFirstBlock(padKey(derivedKey, 0x36));
    outerState = sha256.hashFirstBlock(padKey(derivedKey, 0x5c));
  }

  /** Writes the tag directly behind the {@code length} bytes at {@code offset}. */
  void sign(byte[] data, int offset, int length) {

    computeTag(data, offset, length);
    System.arraycopy(computedTag, 0, data, offset + length, TAG_BYTES);
  }

  /** Checks, in constant time, the tag directly behind the {@code length} bytes. */
  boolean verify(byte[] data, int offset, int length) {

    computeTag(data, offset, length);
    return matchesTag(computedTag, data, offset + length);
  }

  /** Compares in constant time. */
  private static boolean matchesTag(byte[] computedTag, byte[] data, int tagOffset) {
    int difference = 0;
    for (int i = 0; i < TAG_BYTES; i++) {
      difference |= computedTag[i] ^ data[tagOffset + i];
    }
    return difference == 0;
  }

  private void computeTag(byte[] data, int offset, int length) {
    sha256.finishHash(innerState, data, offset, length, computedTag);
    sha256.finishHash(outerState, computedTag, 0, computedTag.length, computedTag);
  }

  private static byte[] padKey(Key key, int padByte) {
    byte[] pad = Arrays.copyOf(key.toBytes(), Sha256.BLOCK_BYTES);
    for (int i = 0; i < pad.length; i++) {
      pad[i] = (byte) (pad[i] ^ padByte);
    }
    return pad;
  }
}

package dev.orderpipe.protocol.auth;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * Signs and verifies with HMAC-SHA256 (RFC 2104), truncated to 128 bits. Not thread-safe. It calls
 * the JDK's SHA-256 itself because {@link javax.crypto.Mac} allocates for every tag.
 */
public final class Authenticator {
  public static final int TAG_BYTES = 16;

  private static final int HASH_BLOCK_BYTES = 64;

  private final MessageDigest sha256;
  private final byte[] innerPad;
  private final byte[] outerPad;
  private final byte[] computedTag;

  /** A tag is valid only for the same {@code key} and {@code purpose}. */
  public Authenticator(Key key, String purpose) {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
    Key derivedKey = key.deriveKey(purpose);
    innerPad = padKey(derivedKey, 0x36);
    outerPad = padKey(derivedKey, 0x5c);
    computedTag = new byte[sha256.getDigestLength()];
  }

  /** Writes the tag directly behind the {@code length} bytes at {@code offset}. */
  public void sign(byte[] data, int offset, int length) {

    computeTag(data, offset, length);
    System.arraycopy(computedTag, 0, data, offset + length, TAG_BYTES);
  }

  /** Checks, in constant time, the tag directly behind the {@code length} bytes. */
  public boolean verify(byte[] data, int offset, int length) {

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
    sha256.update(innerPad);

    sha256.update(data, offset, length);
    finishHash();
    sha256.update(outerPad);
    sha256.update(computedTag);
    finishHash();
  }

  private void finishHash() {
    try {
      sha256.digest(computedTag, 0, computedTag.length);
    } catch (DigestException e) {
      throw new IllegalStateException("computedTag is shorter than the hash", e);
    }
  }

  private static byte[] padKey(Key key, int padByte) {
    byte[] pad = Arrays.copyOf(key.toBytes(), HASH_BLOCK_BYTES);
    for (int i = 0; i < pad.length; i++) {
      pad[i] = (byte) (pad[i] ^ padByte);
    }
    return pad;
  }
}

package dev.orderpipe.protocol.auth;

import dev.orderpipe.io.AesCtr;

/**
 * Authenticated encryption by the synthetic-IV construction of Rogaway and Shrimpton: the tag is an
 * HMAC of header and plaintext, and is also the initial counter of AES-256-CTR. So a sender that
 * repeats a header, as after a resume from a memory snapshot, reveals only whether two whole
 * messages are equal. Not thread-safe. See journal/encryption.md.
 *
 * <p>A message is a header of {@code headerLength} bytes, which stays readable, a body that ends
 * {@code length} bytes after {@code offset}, and the tag. All methods work in place.
 */
public final class SivCipher {
  public static final int TAG_BYTES = AesCtr.BLOCK_BYTES;

  private final Authenticator authenticator;
  private final AesCtr.Keystream keystream;

  /** A message is valid only for the same {@code key} and {@code purpose}. */
  public SivCipher(Primitives primitives, Key key, String purpose) {
    authenticator = new Authenticator(primitives.sha256(), key, purpose);
    keystream =
        primitives.aes().createKeystream(key.deriveKey("cipher of ".concat(purpose)).toBytes());
  }

  /** Writes the tag, and encrypts the body. */
  public void sealMessage(byte[] data, int offset, int headerLength, int length) {
    authenticator.sign(data, offset, length);
    applyKeystream(data, offset, headerLength, length);
  }

  /** Decrypts the body, and returns whether it is authentic. If not, it is garbage. */
  public boolean openMessage(byte[] data, int offset, int headerLength, int length) {
    applyKeystream(data, offset, headerLength, length);
    return authenticator.verify(data, offset, length);
  }

  /**
   * Encrypts or decrypts the body of a message whose tag is written. That must be the result of a
   * pseudorandom function of header and plaintext, such as a {@link GmacAuthenticator}.
   */
  public void applyKeystream(byte[] data, int offset, int headerLength, int length) {
    keystream.applyKeystream(data, offset + headerLength, length - headerLength);
  }
}

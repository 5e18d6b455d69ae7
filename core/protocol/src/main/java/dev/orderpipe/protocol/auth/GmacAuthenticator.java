package dev.orderpipe.protocol.auth;

import static dev.orderpipe.io.Gmac.TAG_BYTES;

import dev.orderpipe.io.Gmac;
import dev.orderpipe.io.Sha256;
import java.security.GeneralSecurityException;
import java.util.Objects;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Signs and verifies with the HMAC of a message's AES-GMAC. The GMAC stays secret, so a nonce that
 * repeats, as after a resume from a memory snapshot, permits no forgery. Not thread-safe.
 *
 * <p>The JDK's GMAC copies each message into a new array, so without a native one this class only
 * verifies. See journal/datagram-authentication.md.
 */
public final class GmacAuthenticator {
  /** The GMAC, followed by its HMAC. */
  private final byte[] tags = new byte[2 * TAG_BYTES];

  private final Authenticator hmac;
  private final @Nullable Gmac nativeGmac;
  private @Nullable Cipher cipher;

  /** The authenticators of one thread can share {@code nativeGmac} and {@code sha256}. */
  public GmacAuthenticator(@Nullable Gmac nativeGmac, Sha256 sha256, Key hmacKey) {
    hmac = new Authenticator(sha256, hmacKey, "gmac tag");
    this.nativeGmac = nativeGmac;
  }

  public boolean canSign() {
    return nativeGmac != null;
  }

  /** Writes the tag directly behind the {@code length} bytes. Requires {@link #canSign}. */
  public void sign(byte[] key, byte[] nonce, byte[] data, int offset, int length) {
    Objects.requireNonNull(nativeGmac).computeTag(key, nonce, data, offset, length, tags);
    hmac.sign(tags, 0, TAG_BYTES);
    System.arraycopy(tags, TAG_BYTES, data, offset + length, TAG_BYTES);
  }

  /** Checks, in constant time, the tag directly behind the {@code length} bytes. */
  public boolean verify(byte[] key, byte[] nonce, byte[] data, int offset, int length) {
    if (nativeGmac == null) {
      computeWithJdk(key, nonce, data, offset, length);
    } else {
      nativeGmac.computeTag(key, nonce, data, offset, length, tags);
    }
    System.arraycopy(data, offset + length, tags, TAG_BYTES, TAG_BYTES);
    return hmac.verify(tags, 0, TAG_BYTES);
  }

  private void computeWithJdk(byte[] key, byte[] nonce, byte[] data, int offset, int length) {
    try {
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
      }
      SecretKeySpec aesKey = new SecretKeySpec(key, "AES");
      // The JDK refuses the nonce of the previous call, which a duplicate datagram has.
      cipher.init(Cipher.ENCRYPT_MODE, aesKey, createParameters(new byte[nonce.length + 1]));
      cipher.init(Cipher.ENCRYPT_MODE, aesKey, createParameters(nonce));
      cipher.updateAAD(data, offset, length);
      cipher.doFinal(tags, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES-GCM", e);
    }
  }

  private static GCMParameterSpec createParameters(byte[] nonce) {
    return new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce);
  }
}

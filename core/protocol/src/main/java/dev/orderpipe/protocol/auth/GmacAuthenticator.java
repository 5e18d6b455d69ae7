package dev.orderpipe.protocol.auth;

import static dev.orderpipe.io.Gmac.TAG_BYTES;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Gmac;
import java.security.GeneralSecurityException;
import java.util.Objects;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Signs and verifies with AES-GMAC. Two messages under one key must never have the same nonce. Not
 * thread-safe.
 *
 * <p>The JDK's GMAC copies each message into a new array, so without a native one this class only
 * verifies. See journal/datagram-authentication.md.
 */
public final class GmacAuthenticator {
  private final byte[] computedTag = new byte[TAG_BYTES];

  private final @Nullable Gmac nativeGmac;
  private @Nullable Cipher cipher;

  public GmacAuthenticator(Environment environment) {
    nativeGmac = environment.createNativeGmac();
  }

  public boolean canSign() {
    return nativeGmac != null;
  }

  /** Writes the tag directly behind the {@code length} bytes. Requires {@link #canSign}. */
  public void sign(byte[] key, byte[] nonce, byte[] data, int offset, int length) {
    Objects.requireNonNull(nativeGmac).computeTag(key, nonce, data, offset, length, computedTag);
    System.arraycopy(computedTag, 0, data, offset + length, TAG_BYTES);
  }

  /** Checks, in constant time, the tag directly behind the {@code length} bytes. */
  public boolean verify(byte[] key, byte[] nonce, byte[] data, int offset, int length) {
    if (nativeGmac == null) {
      return verifyWithJdk(key, nonce, data, offset, length);
    }
    nativeGmac.computeTag(key, nonce, data, offset, length, computedTag);
    return Authenticator.matchesTag(computedTag, data, offset + length);
  }

  private boolean verifyWithJdk(byte[] key, byte[] nonce, byte[] data, int offset, int length) {
    try {
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
      }
      cipher.init(
          Cipher.DECRYPT_MODE,
          new SecretKeySpec(key, "AES"),
          new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      cipher.updateAAD(data, offset, length);
      cipher.doFinal(data, offset + length, TAG_BYTES);
      return true;
    } catch (AEADBadTagException _) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES-GCM", e);
    }
  }
}

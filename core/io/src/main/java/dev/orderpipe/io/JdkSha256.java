package dev.orderpipe.io;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The JDK's SHA-256. It cannot restore a state without allocating, so the state is the block. */
public final class JdkSha256 implements Sha256 {
  private final MessageDigest digest;

  public JdkSha256() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
  }

  @Override
  public byte[] hashFirstBlock(byte[] block) {
    return block.clone();
  }

  @Override
  public void finishHash(byte[] state, byte[] message, int offset, int length, byte[] hash) {
    digest.update(state);
    digest.update(message, offset, length);
    try {
      digest.digest(hash, 0, HASH_BYTES);
    } catch (DigestException e) {
      throw new IllegalArgumentException("hash is shorter than " + HASH_BYTES + " bytes", e);
    }
  }
}

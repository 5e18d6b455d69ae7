package dev.orderpipe.io;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * The JDK's AES. Its own counter mode allocates for each initial counter, so this class encrypts an
 * array of counter blocks instead.
 */
public final class JdkAesCtr implements AesCtr {
  private static final int CHUNK_BYTES = 2048;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] counters = new byte[CHUNK_BYTES];
  private final byte[] keystream = new byte[CHUNK_BYTES];

  @Override
  public Keystream createKeystream(byte[] key) {
    try {
      @SuppressWarnings("InsecureCryptoUsage") // It encrypts only distinct counter blocks.
      Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
      return (data, offset, length) -> applyKeystream(cipher, data, offset, length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES-256", e);
    }
  }

  private void applyKeystream(Cipher cipher, byte[] data, int offset, int length) {
    long high = (long) WORDS.get(data, offset + length);
    long low = (long) WORDS.get(data, offset + length + Long.BYTES);
    for (int position = 0; position < length; position += CHUNK_BYTES) {
      int chunkLength = Math.min(CHUNK_BYTES, length - position);
      int counterEnd = 0;
      for (; counterEnd < chunkLength; counterEnd += BLOCK_BYTES) {
        WORDS.set(counters, counterEnd, high);
        WORDS.set(counters, counterEnd + Long.BYTES, low);
        high += ++low == 0 ? 1 : 0;
      }
      encryptCounters(cipher, counterEnd);
      xorKeystream(data, offset + position, chunkLength);
    }
  }

  private void encryptCounters(Cipher cipher, int length) {
    try {
      cipher.update(counters, 0, length, keystream, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK cannot encrypt " + length + " bytes", e);
    }
  }

  private void xorKeystream(byte[] data, int offset, int length) {
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      long word = (long) WORDS.get(data, offset + index) ^ (long) WORDS.get(keystream, index);
      WORDS.set(data, offset + index, word);
    }
    for (; index < length; index++) {
      data[offset + index] ^= keystream[index];
    }
  }
}

package dev.orderpipe.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.AesCtr;
import dev.orderpipe.io.JdkAesCtr;
import dev.orderpipe.io.system.SystemEnvironment;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SivCipherTest {
  private static final Key KEY = Key.generate(new SplittableRandom(1));
  private static final int HEADER_BYTES = 8;
  private static final int LENGTH = 72;

  private final SivCipher cipher = new SivCipher(Primitives.createPortable(), KEY, "test");

  /** The counters cross the carries of 32, 64 and 128 bits, and the lengths both chunk sizes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8, 16})
  void bothKeystreamsEqualTheJdksCounterMode(int carryBytes) throws Exception {
    try (SystemEnvironment environment = new SystemEnvironment()) {
      for (AesCtr aes : List.of(new JdkAesCtr(), environment.createAesCtr())) {
        for (int length : new int[] {1, 15, 16, 17, 2049, 20_003}) {
          checkKeystream(aes, KEY.deriveKey("length " + length).toBytes(), length, carryBytes);
        }
      }
    }
  }

  @Test
  void opensOnlyUnmodifiedMessage() {
    byte[] sealed = sealMessage(0);
    for (int index = 0; index < sealed.length; index++) {
      byte[] corrupt = sealed.clone();
      corrupt[index] ^= 1;
      assertThat(cipher.openMessage(corrupt, 0, HEADER_BYTES, LENGTH)).isFalse();
    }

    assertThat(cipher.openMessage(sealed, 0, HEADER_BYTES, LENGTH)).isTrue();
    assertThat(sealed).startsWith(new byte[LENGTH]);
  }

  /** With a counter from the header, the two ciphertexts would differ only in the last byte. */
  @Test
  void repeatedHeaderRepeatsNoKeystream() {
    byte[] first = sealMessage(0);
    byte[] second = sealMessage(1);

    assertThat(Arrays.mismatch(first, second)).isEqualTo(HEADER_BYTES);
    assertThat(IntStream.range(HEADER_BYTES, LENGTH).filter(i -> first[i] == second[i]))
        .hasSizeLessThan(4);
  }

  private byte[] sealMessage(int lastByte) {
    byte[] message = new byte[LENGTH + SivCipher.TAG_BYTES];
    message[LENGTH - 1] = (byte) lastByte;
    cipher.sealMessage(message, 0, HEADER_BYTES, LENGTH);
    return message;
  }

  private static void checkKeystream(AesCtr aes, byte[] key, int length, int carryBytes)
      throws GeneralSecurityException {
    byte[] data = new byte[1 + length + AesCtr.BLOCK_BYTES];
    new SplittableRandom(length).nextBytes(data);
    Arrays.fill(data, data.length - carryBytes, data.length, (byte) -1);
    Cipher reference = Cipher.getInstance("AES/CTR/NoPadding");
    reference.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(key, "AES"),
        new IvParameterSpec(data, 1 + length, AesCtr.BLOCK_BYTES));
    byte[] expected = data.clone();
    reference.doFinal(data, 1, length, expected, 1);

    aes.createKeystream(key).applyKeystream(data, 1, length);

    assertThat(data).isEqualTo(expected);
  }
}

package dev.orderpipe.benchmarks.transport;

import com.sun.management.ThreadMXBean;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Gmac;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.auth.GmacAuthenticator;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.SivCipher;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.util.SplittableRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Prints the time and the garbage per sealed packet of the candidates in journal/encryption.md.
 * Each argument names the class of a security provider with AES-GCM-SIV on the class path.
 */
public final class CipherBenchmark {
  private interface Sealer {
    void sealPacket(int length) throws GeneralSecurityException;
  }

  private static final int HEADER_BYTES = 40;
  private static final int WARM_UP_ITERATIONS = 200_000;
  private static final int BYTES_PER_MEASUREMENT = 100_000_000;

  private final byte[] data = new byte[Limits.MAX_DATAGRAM_BYTES];
  private final ByteBuffer nonce = ByteBuffer.allocate(Gmac.NONCE_BYTES);
  private final Key key = Key.generate(new SplittableRandom());
  private final byte[] keyBytes = key.toBytes();
  private final SecretKeySpec keySpec = new SecretKeySpec(keyBytes, "AES");

  private CipherBenchmark() {}

  static void main(String[] providers)
      throws GeneralSecurityException, IOException, ReflectiveOperationException {
    CipherBenchmark benchmark = new CipherBenchmark();
    try (SystemEnvironment environment = new SystemEnvironment()) {
      benchmark.measureSyntheticIv(environment);
    }
    benchmark.measureCipher("jdk_gcm", Cipher.getInstance("AES/GCM/NoPadding"));
    for (String name : providers) {
      Provider provider =
          Class.forName(name).asSubclass(Provider.class).getConstructor().newInstance();
      benchmark.measureCipher(
          provider.getName() + "_gcm_siv", Cipher.getInstance("AES/GCM-SIV/NoPadding", provider));
    }
  }

  private void measureSyntheticIv(Environment environment) throws GeneralSecurityException {
    GmacAuthenticator gmac =
        new GmacAuthenticator(environment.createNativeGmac(), environment.createSha256(), key);
    SivCipher cipher = new SivCipher(Primitives.create(environment), key, "benchmark");
    measureSealer(
        "openssl_ctr_alone", length -> cipher.applyKeystream(data, 0, HEADER_BYTES, length));
    measureSealer("openssl_hmac_siv", length -> cipher.sealMessage(data, 0, HEADER_BYTES, length));
    measureSealer(
        "openssl_gmac_siv",
        length -> {
          gmac.sign(keyBytes, nonce.array(), data, 0, length);
          cipher.applyKeystream(data, 0, HEADER_BYTES, length);
        });
    SivCipher portable = new SivCipher(Primitives.createPortable(), key, "benchmark");
    measureSealer(
        "jdk_ctr_alone", length -> portable.applyKeystream(data, 0, HEADER_BYTES, length));
    measureSealer("jdk_hmac_siv", length -> portable.sealMessage(data, 0, HEADER_BYTES, length));
  }

  private void measureCipher(String name, Cipher cipher) throws GeneralSecurityException {
    measureSealer(
        name,
        length -> {
          nonce.putLong(0, nonce.getLong(0) + 1);
          cipher.init(Cipher.ENCRYPT_MODE, keySpec, new GCMParameterSpec(128, nonce.array()));
          cipher.updateAAD(data, 0, HEADER_BYTES);
          cipher.doFinal(data, HEADER_BYTES, length - HEADER_BYTES, data, HEADER_BYTES);
        });
  }

  private static void measureSealer(String name, Sealer sealer) throws GeneralSecurityException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int i = 0; i < WARM_UP_ITERATIONS; i++) {
      sealer.sealPacket(100 + i % 1400);
    }
    for (int length : new int[] {128, 1456, 8000, 25_000}) {
      int iterations = BYTES_PER_MEASUREMENT / (1000 + length);
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      long startNs = System.nanoTime();
      for (int i = 0; i < iterations; i++) {
        sealer.sealPacket(length);
      }
      double micros = (System.nanoTime() - startNs) / 1e3 / iterations;
      long garbageBytes = (threads.getCurrentThreadAllocatedBytes() - startBytes) / iterations;
      System.out.printf(
          "algorithm=%s bytes=%d time_us=%.2f garbage_bytes=%d%n",
          name, length, micros, garbageBytes);
    }
  }
}

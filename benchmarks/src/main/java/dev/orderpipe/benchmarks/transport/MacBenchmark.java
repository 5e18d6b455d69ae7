package dev.orderpipe.benchmarks.transport;

import com.sun.management.ThreadMXBean;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.auth.Authenticator;
import dev.orderpipe.protocol.auth.GmacAuthenticator;
import dev.orderpipe.protocol.auth.Key;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.SplittableRandom;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Prints the time and the garbage per tag of the candidates for datagram authentication. */
public final class MacBenchmark {
  private interface Signer {
    void sign(int length) throws GeneralSecurityException;
  }

  private static final int WARM_UP_ITERATIONS = 400_000;
  private static final int ITERATIONS = 20_000;

  private final byte[] data = new byte[Limits.MAX_DATAGRAM_BYTES];
  private final ByteBuffer nonce = ByteBuffer.allocate(12);
  private final Key key = Key.generate(new SplittableRandom());
  private final SecretKeySpec keySpec = new SecretKeySpec(key.toBytes(), "AES");
  private final Authenticator authenticator = new Authenticator(key, "benchmark");
  private final Mac mac = Mac.getInstance("HmacSHA256");
  private final Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");

  private MacBenchmark() throws GeneralSecurityException {
    mac.init(keySpec);
  }

  static void main() throws GeneralSecurityException, IOException {
    MacBenchmark benchmark = new MacBenchmark();
    measureSigner(
        "authenticator", length -> benchmark.authenticator.sign(benchmark.data, 0, length));
    measureSigner("jdk_hmac", benchmark::signWithJdkHmac);
    measureSigner("gmac", benchmark::signWithGmac);
    measureSigner("gcm_encryption", benchmark::encryptWithGcm);
    try (SystemEnvironment environment = new SystemEnvironment()) {
      var gmac = new GmacAuthenticator(environment, benchmark.key);
      byte[] key = benchmark.key.toBytes();
      measureSigner(
          "openssl_gmac",
          length -> gmac.sign(key, benchmark.nonce.array(), benchmark.data, 0, length));
    }
  }

  private void signWithJdkHmac(int length) throws GeneralSecurityException {
    mac.update(data, 0, length);
    mac.doFinal(data, length);
  }

  private void signWithGmac(int length) throws GeneralSecurityException {
    initializeCipher();
    cipher.updateAAD(data, 0, length);
    cipher.doFinal(data, length);
  }

  private void encryptWithGcm(int length) throws GeneralSecurityException {
    initializeCipher();
    cipher.doFinal(data, 0, length, data, 0);
  }

  private void initializeCipher() throws GeneralSecurityException {
    nonce.putLong(0, nonce.getLong(0) + 1);
    cipher.init(Cipher.ENCRYPT_MODE, keySpec, new GCMParameterSpec(128, nonce.array()));
  }

  private static void measureSigner(String name, Signer signer) throws GeneralSecurityException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int i = 0; i < WARM_UP_ITERATIONS; i++) {
      signer.sign(100 + i % 1400);
    }
    for (int length : new int[] {128, 1456, 8000, 60_000}) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      long startNs = System.nanoTime();
      for (int i = 0; i < ITERATIONS; i++) {
        signer.sign(length);
      }
      double micros = (System.nanoTime() - startNs) / 1e3 / ITERATIONS;
      long garbageBytes = (threads.getCurrentThreadAllocatedBytes() - startBytes) / ITERATIONS;
      System.out.printf(
          "algorithm=%s bytes=%d time_us=%.2f garbage_bytes=%d%n",
          name, length, micros, garbageBytes);
    }
  }
}

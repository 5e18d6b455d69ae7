package dev.orderpipe.protocol.auth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.orderpipe.protocol.Ranges;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * An immutable 256-bit secret. Nodes share the node key. Every other key is derived from it by a
 * one-way function, so nodes need no list of client keys and a client learns no key but its own.
 */
public final class Key implements KeySource {
  public static final int LENGTH_BYTES = 32;
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final byte[] bytes;

  private Key(byte[] bytes) {
    this.bytes = bytes;
  }

  public static Key generate(RandomGenerator random) {
    byte[] bytes = new byte[LENGTH_BYTES];
    random.nextBytes(bytes);
    return new Key(bytes);
  }

  /** Parses the output of {@link #toHex}. The exception's message never contains {@code text}. */
  public static Key parseHex(String text) {
    if (text.length() != 2 * LENGTH_BYTES || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "a key must have " + 2 * LENGTH_BYTES + " hexadecimal digits");
    }
    return new Key(HexFormat.of().parseHex(text));
  }

  /** Wraps a copy of {@link #LENGTH_BYTES} bytes. */
  public static Key fromBytes(byte[] bytes) {
    Ranges.checkRange("the length of a key", bytes.length, LENGTH_BYTES, LENGTH_BYTES);
    return new Key(bytes.clone());
  }

  /** Returns a keyring in memory, with this as generation 0 and issue 0. */
  @Override
  public Keyring openKeyring(int principal) {
    return new Keyring(KeyBundle.createInitial(principal, this));
  }

  /** Derives from the node key the first issue of a client's key. */
  public Key deriveClientKey(int principal) {
    return deriveKey("client " + Principals.requireValid(principal));
  }

  /** Derives from the operator key the key that only reads the feed of decisions. */
  public Key deriveFeedKey() {
    return deriveKey("feed");
  }

  /** Returns a key that nobody can compute without all of the independent {@code shares}. */
  public static Key combine(List<Key> shares) {
    return shares.stream().reduce(Key::xorKey).orElseThrow().deriveKey("combination");
  }

  Key xorKey(Key other) {
    byte[] sum = bytes.clone();
    for (int index = 0; index < LENGTH_BYTES; index++) {
      sum[index] ^= other.bytes[index];
    }
    return new Key(sum);
  }

  /** Derives a key that is independent of those with another {@code purpose}. */
  public Key deriveKey(String purpose) {
    return new Key(createMac().doFinal(purpose.getBytes(US_ASCII)));
  }

  public byte[] toBytes() {
    return bytes.clone();
  }

  public String toHex() {
    return HexFormat.of().formatHex(bytes);
  }

  private Mac createMac() {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(bytes, MAC_ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + MAC_ALGORITHM, e);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && MessageDigest.isEqual(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "Key[redacted]";
  }

  /** Returns a value that tells keys apart without revealing them. It is never 0. */
  public long computeFingerprint() {
    return ByteBuffer.wrap(deriveKey("fingerprint").bytes).getLong() | 1;
  }
}

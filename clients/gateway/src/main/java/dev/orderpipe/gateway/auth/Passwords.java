package dev.orderpipe.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * Generates and hashes passwords. A password is 192 random bits and never chosen by a person, so a
 * salt or a slow hash would add nothing, and HTTP can check it on every request.
 */
final class Passwords {
  private static final int RANDOM_BYTES = 24;

  private Passwords() {}

  static String generatePassword() {
    byte[] bytes = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  static String hashPassword(String password) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(password.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  static boolean matchesHash(String password, String hash) {
    return MessageDigest.isEqual(hashPassword(password).getBytes(UTF_8), hash.getBytes(UTF_8));
  }
}

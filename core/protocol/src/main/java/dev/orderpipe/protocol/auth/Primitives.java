package dev.orderpipe.protocol.auth;

import dev.orderpipe.io.AesCtr;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.JdkAesCtr;
import dev.orderpipe.io.JdkSha256;
import dev.orderpipe.io.Sha256;

/** The hash function and the block cipher that all {@link SivCipher}s of one thread share. */
public record Primitives(Sha256 sha256, AesCtr aes) {
  public static Primitives create(Environment environment) {
    return new Primitives(environment.createSha256(), environment.createAesCtr());
  }

  /** Returns the JDK's implementations, which suffice for rare and short messages. */
  public static Primitives createPortable() {
    return new Primitives(new JdkSha256(), new JdkAesCtr());
  }
}

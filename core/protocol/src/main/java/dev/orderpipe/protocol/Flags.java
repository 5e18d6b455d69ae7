package dev.orderpipe.protocol;

/** The encoding of a boolean in the schemas' {@code int8} fields. Any value but 0 is true. */
public final class Flags {
  private Flags() {}

  public static byte encode(boolean value) {
    return (byte) (value ? 1 : 0);
  }
}

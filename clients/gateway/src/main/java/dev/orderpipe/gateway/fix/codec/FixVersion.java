package dev.orderpipe.gateway.fix.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** The supported values of BeginString(8). */
public enum FixVersion {
  FIX_4_2(42, "FIX.4.2"),
  FIX_4_4(44, "FIX.4.4");

  /** Identifies the version in a session store. */
  public final int code;

  public final String beginString;

  /** What precedes the digits of BodyLength(9). */
  @SuppressWarnings("ImmutableEnumChecker")
  final byte[] prefix;

  FixVersion(int code, String beginString) {
    this.code = code;
    this.beginString = beginString;
    prefix = ("8=" + beginString + "\0019=").getBytes(US_ASCII);
  }
}

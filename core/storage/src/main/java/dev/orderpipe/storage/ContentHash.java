package dev.orderpipe.storage;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;

/** The XXH3-128 hash of a file's content. It detects corruption; it does not authenticate. */
public record ContentHash(long high, long low) {
  static HashStream128 createStream() {
    return Hashing.xxh3_128().hashStream();
  }

  static ContentHash of(HashStream128 stream) {
    HashValue128 value = stream.get();
    return new ContentHash(value.getMostSignificantBits(), value.getLeastSignificantBits());
  }

  /** The inverse of {@link #toString}, for the first 32 characters of {@code text}. */
  static ContentHash parse(String text) {
    return new ContentHash(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  /** Returns 32 lower-case hexadecimal digits. */
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}

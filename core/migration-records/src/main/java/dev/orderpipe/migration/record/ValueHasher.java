package dev.orderpipe.migration.record;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.orderpipe.protocol.Buffer;

/** The keyed hashes of a request's values. The index stores them, so they never change. */
public final class ValueHasher {
  private static final int IDENTITY_BYTES = DecisionQueryDecoder.BLOCK_LENGTH;

  private final long key;
  private final Hasher64 hasher;

  public ValueHasher(long key) {
    this.key = key;
    hasher = Hashing.komihash5_0(key);
  }

  public long getKey() {
    return key;
  }

  /** Hashes the type and the fixed fields after the account, except a fill's order day. */
  public long hashFixedFields(LegacyRecordType type, Buffer buffer, int bodyOffset) {
    int end =
        type == LegacyRecordType.FILL
            ? FillDecoder.orderDayEncodingOffset()
            : type.getBlockLength();
    return type.getCode()
        + hasher.hashBytesToLong(
            buffer.byteArray(), bodyOffset + IDENTITY_BYTES, end - IDENTITY_BYTES);
  }

  /** Returns 0 for the {@code value} 0, which stands for an absent field. */
  public long hashOptionalField(long value) {
    return value == 0 ? 0 : hasher.hashLongToLong(value);
  }
}

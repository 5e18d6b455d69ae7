package dev.orderpipe.stages;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.RecordType;

/** The keyed hashes of a request's values. The index stores them, so they never change. */
public final class ValueHasher {
  private final Buffer values = new Buffer(1 + 3 * Long.BYTES);
  private final long key;
  private final Hasher64 hasher;

  public ValueHasher(long key) {
    this.key = key;
    hasher = Hashing.komihash5_0(key);
  }

  public long getKey() {
    return key;
  }

  /** Hashes the type and the values. Only an order has a side and a symbol here. */
  public long hashValues(RecordType type, int side, long symbol, long quantity, long price) {
    values.putByte(0, (byte) side);
    values.putLong(1, symbol);
    values.putLong(1 + Long.BYTES, quantity);
    values.putLong(1 + 2 * Long.BYTES, price);
    int length =
        switch (type) {
          case ORDER -> values.capacity();
          case FILL -> 2 * Long.BYTES;
          case DEPOSIT, WITHDRAWAL, SETTLEMENT -> Long.BYTES;
          default -> 0;
        };
    return type.getCode()
        + hasher.hashBytesToLong(values.byteArray(), values.capacity() - length, length);
  }

  /** Returns 0 for the {@code value} 0, which stands for an absent field. */
  public long hashOptionalField(long value) {
    return value == 0 ? 0 : hasher.hashLongToLong(value);
  }
}

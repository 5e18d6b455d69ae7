package dev.orderpipe.stages.order;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.storage.index.LookupBatch;

/**
 * Computes index keys and fingerprints. The key is secret, so a client can neither make its ID
 * collide with another's nor skew the distribution of keys that the index relies on.
 */
final class RequestHasher {
  private final long keyHigh;
  private final long keyLow;
  private final long keyHash;
  private final SipHash128 identityHash;
  private final Hasher64 fieldHasher;

  /** The key 0 stands for a log whose {@code Configure} record is still to come. */
  RequestHasher(long keyHigh, long keyLow) {
    this.keyHigh = keyHigh;
    this.keyLow = keyLow;
    keyHash = BatchDigest.HASHER.hashLongLongToLong(keyHigh, keyLow);
    identityHash = new SipHash128(keyHigh, keyLow);
    fieldHasher = Hashing.komihash5_0(keyHash);
  }

  /** Returns the hasher after a {@code Configure} record. A second key would lose every ID. */
  RequestHasher configure(BatchReader input) {
    if (keyHigh != 0 || keyLow != 0) {
      return this;
    }
    ConfigureDecoder configure =
        new ConfigureDecoder()
            .wrap(
                input.getBuffer(),
                input.getBodyOffset(),
                ConfigureDecoder.BLOCK_LENGTH,
                ConfigureDecoder.SCHEMA_VERSION);
    return new RequestHasher(configure.hashKeyHigh(), configure.hashKeyLow());
  }

  long getKeyHigh() {
    return keyHigh;
  }

  long getKeyLow() {
    return keyLow;
  }

  long getKeyHash() {
    return keyHash;
  }

  /**
   * Adds a lookup for each length-prefixed ID from {@code idOffset} in the body of a valid record:
   * its request ID and, in a cancel, the order ID.
   */
  void addLookups(LookupBatch target, BatchReader input, int idOffset) {
    int end = input.getBodyOffset() + input.getBodyLength();
    for (int offset = input.getBodyOffset() + idOffset; offset < end; ) {
      offset = addLookup(target, input, offset);
    }
  }

  /**
   * Hashes the type and the fields of an order or a deposit that are not part of its key. Their
   * fixed length avoids unpredictable branches. A valid request has exactly one encoding.
   */
  long computeFingerprint(BatchReader input) {
    return input.getType()
        + fieldHasher.hashBytesToLong(
            input.getBuffer().byteArray(),
            input.getBodyOffset() + RequestFields.IDENTITY_BYTES,
            RequestFields.getIdOffset(input.getType()) - RequestFields.IDENTITY_BYTES);
  }

  /** Returns the offset after the ID. */
  private int addLookup(LookupBatch target, BatchReader input, int offset) {
    int length = input.getBuffer().getByte(offset);
    identityHash.hash(RequestFields.getAccount(input), input.getBuffer(), offset + 1, length);
    target.add(
        RequestFields.getTradingDay(input),
        identityHash.getFirstHalf(),
        (int) identityHash.getSecondHalf());
    return offset + 1 + length;
  }
}

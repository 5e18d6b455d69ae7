package dev.orderpipe.stages.order;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.DecisionQueryDecoder;
import dev.orderpipe.protocol.record.FillDecoder;
import dev.orderpipe.protocol.record.Instruments;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;

/**
 * Computes index keys and fingerprints. The key is secret, so a client can neither make its ID
 * collide with another's nor skew the distribution of keys that the index relies on.
 */
final class RequestHasher {
  private static final int IDENTITY_BYTES = DecisionQueryDecoder.BLOCK_LENGTH;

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

  /** Returns this instance if it has the key of {@code other}, and else a new one with that key. */
  RequestHasher withKeyOf(RequestHasher other) {
    return keyHigh == other.keyHigh && keyLow == other.keyLow
        ? this
        : new RequestHasher(other.keyHigh, other.keyLow);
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

  /** Sets the keys and hashes of {@code target}. {@code request} is the record of {@code input}. */
  void hashRequest(BatchReader input, RequestReader request, PlannedRecord target) {
    hashId(input.getBuffer(), request.getAccount(), request.getIdOffset());
    target.keyHigh = identityHash.getFirstHalf();
    target.keyLow = (int) identityHash.getSecondHalf();
    RecordType type = request.getType();
    // The key of an order ID already is a secret hash, and is all that a cancel has.
    target.valueHash = type == RecordType.CANCEL ? 0 : hashFixedFields(input, type);
    if (type.hasOrderId()) {
      hashId(input.getBuffer(), request.getAccount(), request.getOrderIdOffset());
      target.valueHash += identityHash.getFirstHalf();
    }
    target.orderKeyHigh = identityHash.getFirstHalf();
    target.orderKeyLow = (int) identityHash.getSecondHalf();
    target.clientHash = request.getClientHash();
    target.isCancel = type == RecordType.CANCEL;
    long condition = target.isCancel ? Instruments.pack(request) : 0;
    target.conditionHash =
        condition == 0 ? 0 : fieldHasher.hashLongLongToLong(condition, target.keyHigh) | 1;
  }

  /** Hashes the type and the fields after the account, but not a fill's optional order day. */
  private long hashFixedFields(BatchReader input, RecordType type) {
    int end =
        type == RecordType.FILL ? FillDecoder.orderDayEncodingOffset() : type.getBlockLength();
    // Stored entries have the codes of these two in the bits that a client's tag may change.
    long typeTerm =
        type == RecordType.ORDER || type == RecordType.DEPOSIT
            ? type.getCode()
            : Long.reverse(type.getCode());
    return typeTerm
        + fieldHasher.hashBytesToLong(
            input.getBuffer().byteArray(),
            input.getBodyOffset() + IDENTITY_BYTES,
            end - IDENTITY_BYTES);
  }

  private void hashId(Buffer buffer, long account, int offset) {
    identityHash.hash(account, buffer, offset + 1, buffer.getByte(offset));
  }
}

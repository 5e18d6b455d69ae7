package dev.orderpipe.migration.order;

import dev.orderpipe.migration.record.ConfigureDecoder;
import dev.orderpipe.migration.record.Instruments;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.LegacyRequestReader;
import dev.orderpipe.migration.record.ValueHasher;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;

/**
 * Computes index keys and fingerprints. The key is secret, so a client can neither make its ID
 * collide with another's nor skew the distribution of keys that the index relies on.
 */
final class RequestHasher {
  /** The number at the end of an order ID fits an int. Further digits belong to its prefix. */
  private static final int MAX_NUMBER_DIGITS = 9;

  private final long keyHigh;
  private final long keyLow;
  private final long keyHash;
  private final SipHash128 identityHash;
  private final ValueHasher valueHasher;

  /** The key 0 stands for a log whose {@code Configure} record is still to come. */
  RequestHasher(long keyHigh, long keyLow) {
    this.keyHigh = keyHigh;
    this.keyLow = keyLow;
    keyHash = BatchDigest.HASHER.hashLongLongToLong(keyHigh, keyLow);
    identityHash = new SipHash128(keyHigh, keyLow);
    valueHasher = new ValueHasher(keyHash);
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
  void hashRequest(BatchReader input, LegacyRequestReader request, PlannedRecord target) {
    hashId(input.getBuffer(), request.getAccount(), request.getIdOffset());
    target.keyHigh = identityHash.getFirstHalf();
    target.keyLow = (int) identityHash.getSecondHalf();
    LegacyRecordType type = request.getType();
    // The key of an order ID already is a secret hash, and is all that a cancel has.
    target.valueHash =
        type == LegacyRecordType.CANCEL
            ? 0
            : valueHasher.hashFixedFields(type, input.getBuffer(), input.getBodyOffset());
    if (type.hasOrderId()) {
      hashId(input.getBuffer(), request.getAccount(), request.getOrderIdOffset());
      target.valueHash += identityHash.getFirstHalf();
    }
    // The two hashes are not independent, because an order ID may equal the request's ID.
    target.contentKeyHigh = BatchDigest.HASHER.hashLongLongToLong(target.keyHigh, target.valueHash);
    target.orderKeyHigh = identityHash.getFirstHalf();
    target.orderKeyLow = (int) identityHash.getSecondHalf();
    if (type == LegacyRecordType.ORDER) {
      splitOrderId(input.getBuffer(), request.getIdOffset(), target);
    } else if (type == LegacyRecordType.FILL) {
      splitOrderId(input.getBuffer(), request.getOrderIdOffset(), target);
    }
    target.orderDay = request.getOrderDay();
    target.clientHash = valueHasher.hashOptionalField(request.getClientHash());
    long condition = type == LegacyRecordType.CANCEL ? Instruments.pack(request) : 0;
    target.symbolHash = valueHasher.hashOptionalField(Instruments.getSymbol(condition));
    target.sideCode = Instruments.getSideCode(condition);
  }

  /** Each digit counts one more than its value, so "A", "A0" and "A00" get ascending numbers. */
  private void splitOrderId(Buffer buffer, int offset, PlannedRecord target) {
    int length = buffer.getByte(offset);
    int digitCount = 0;
    target.orderNumber = 0;
    for (int weight = 1; digitCount < Math.min(length, MAX_NUMBER_DIGITS); weight *= 10) {
      int digit = buffer.getByte(offset + length - digitCount) - '0';
      if (digit < 0 || digit > 9) {
        break;
      }
      target.orderNumber += (digit + 1) * weight;
      digitCount++;
    }
    int prefixLength = length - digitCount;
    identityHash.hash(
        OrderIdRanges.getAccountGroup(target.account), buffer, offset + 1, prefixLength);
    target.orderPrefixKey = OrderIdRanges.createKey(prefixLength, identityHash.getFirstHalf());
  }

  private void hashId(Buffer buffer, long account, int offset) {
    identityHash.hash(account, buffer, offset + 1, buffer.getByte(offset));
  }
}

package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.storage.index.FoundEntry;

/**
 * What an index entry keeps of its request's values. The fingerprint is the hash of those that must
 * be equal in a retry. The tags stand for those that a retry may omit or add: the client, and a
 * cancel's side and symbol. A tag is 0 if the request lacks that value, and then matches any other.
 * Neither depends on the request's own date.
 */
final class Fingerprints {
  /** Marks a permanent entry that is a copy of a dated one. It is never compared. */
  static final long ALIAS_TAG = 1L << 63;

  private static final long CLIENT_MASK = 0xffff_ffffL;
  private static final int VARIANT_SHIFT = 24;
  private static final int SIDE_SHIFT = 32;
  private static final long SIDE_MASK = 3L << SIDE_SHIFT;
  private static final long SYMBOL_MASK = ~(CLIENT_MASK | SIDE_MASK | ALIAS_TAG);

  /** The bit of a fingerprint that is set for an order and a replace. */
  private static final long NAMES_ORDER = 1;

  private Fingerprints() {}

  /** Sets the fingerprint and the tags of {@code record}. Its order key is their secret seed. */
  static void hashValues(
      RequestReader request, int typeCode, long clientHash, PlannedRecord record) {
    long seed = record.orderKeyHigh;
    long header =
        typeCode
            | ((long) record.orderDay << Byte.SIZE)
            | ((long) request.getVariant() << VARIANT_SHIFT);
    long side = (long) request.getSideCode() << SIDE_SHIFT;
    long tags = clientHash == 0 ? 0 : createTag(mixWord(seed, clientHash), CLIENT_MASK);
    if (record.kind == PlannedRecord.CANCEL) {
      record.fingerprint = mixWord(seed, header);
      boolean hasSymbol = request.getSymbolLength() > 0;
      tags |= side | (hasSymbol ? createTag(mixSymbol(seed, request), SYMBOL_MASK) : 0);
    } else {
      long hash = mixWord(mixWord(seed, header | side), request.getQuantity());
      record.fingerprint = mixSymbol(mixWord(hash, request.getPriceOrAmount()), request);
    }
    boolean namesOrder =
        typeCode == RecordType.ORDER.getCode() || typeCode == RecordType.REPLACE.getCode();
    record.fingerprint = (record.fingerprint & ~NAMES_ORDER) | (namesOrder ? NAMES_ORDER : 0);
    record.tags = tags;
  }

  /** Returns whether a request with these values repeats the request of {@code entry}. */
  static boolean matches(FoundEntry entry, long fingerprint, long tags) {
    return entry.getFingerprint() == fingerprint
        && matchesTag(entry.getTags(), tags, CLIENT_MASK)
        && matchesTag(entry.getTags(), tags, SIDE_MASK)
        && matchesTag(entry.getTags(), tags, SYMBOL_MASK);
  }

  /** Returns whether the ID of {@code entry} is that of an order or a replace. */
  static boolean namesOrder(FoundEntry entry) {
    return (entry.getFingerprint() & NAMES_ORDER) != 0;
  }

  static boolean isAlias(FoundEntry entry) {
    return (entry.getTags() & ALIAS_TAG) != 0;
  }

  private static boolean matchesTag(long storedTags, long tags, long mask) {
    return (storedTags & mask) == 0 || (tags & mask) == 0 || ((storedTags ^ tags) & mask) == 0;
  }

  private static long createTag(long hash, long mask) {
    return (hash & mask) == 0 ? mask : hash & mask;
  }

  private static long mixSymbol(long initialHash, RequestReader request) {
    long hash = mixWord(initialHash, request.getFirstSymbolWord());
    for (int word = 1; word * Long.BYTES < request.getSymbolLength(); word++) {
      hash = mixWord(hash, request.getSymbol().getWord(word));
    }
    return hash;
  }

  /** The finalizer of SplitMix64: a bijection, so that a change of one value changes it. */
  private static long mixWord(long hash, long word) {
    long value = hash ^ word;
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }
}

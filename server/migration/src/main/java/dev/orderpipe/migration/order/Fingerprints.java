package dev.orderpipe.migration.order;

import dev.orderpipe.migration.index.Lookup;
import dev.orderpipe.migration.record.LegacyRecordType;

/**
 * What an index entry keeps of its request. The fingerprint is the hash of the values. The tags
 * stand for the optional parts, from the lowest bit: the client, a cancel's side, and its symbol. A
 * tag is 0 if the request lacks that part, and then matches every value. The side tag's unused
 * value marks an order.
 *
 * <p>The bits of a symbol's hash that do not fit the tags change the lowest bits of the
 * fingerprint, by exclusive or. See journal/request-identity.md.
 */
final class Fingerprints {
  private static final int HASH_BITS = 40;
  private static final int SIDE_BITS = 2;
  private static final long CLIENT_MASK = (1L << HASH_BITS) - 1;
  private static final long SYMBOL_MASK = -1L << (HASH_BITS + SIDE_BITS);
  private static final long SIDE_MASK = ~(CLIENT_MASK | SYMBOL_MASK);
  private static final long SYMBOL_REMAINDER_MASK = CLIENT_MASK >>> Long.bitCount(SYMBOL_MASK);

  private Fingerprints() {}

  /**
   * A fill's order day counts as its distance from {@code entryDay}, whether it is named or not.
   */
  static long createFingerprint(PlannedRecord request, int entryDay) {
    int orderAgeDays = request.orderDay == 0 ? 0 : entryDay - request.orderDay;
    return (request.valueHash + orderAgeDays) ^ (request.symbolHash & SYMBOL_REMAINDER_MASK);
  }

  static long createTags(PlannedRecord request) {
    return createTag(request.clientHash, CLIENT_MASK)
        | ((long) request.sideCode << HASH_BITS)
        | createTag(request.symbolHash, SYMBOL_MASK);
  }

  /** The first rules stored {@link #createTags}, and their logs must replay to the same state. */
  static long createTypedTags(PlannedRecord request) {
    return createTags(request) | (request.type == LegacyRecordType.ORDER ? SIDE_MASK : 0);
  }

  static boolean hasOrderTag(Lookup entry) {
    return (entry.getTags() & SIDE_MASK) == SIDE_MASK;
  }

  /** Returns whether {@code request} repeats the request of {@code entry}. */
  static boolean matches(Lookup entry, PlannedRecord request) {
    long storedTags = entry.getTags();
    long tags = createTags(request);
    boolean hasOnlyOneSymbol = ((storedTags & SYMBOL_MASK) == 0) != ((tags & SYMBOL_MASK) == 0);
    long comparedBits = hasOnlyOneSymbol ? ~SYMBOL_REMAINDER_MASK : -1L;
    return ((entry.getFingerprint() ^ createFingerprint(request, entry.getDay())) & comparedBits)
            == 0
        && matchesTag(storedTags & CLIENT_MASK, tags & CLIENT_MASK)
        && matchesTag(storedTags & SIDE_MASK, tags & SIDE_MASK)
        && matchesTag(storedTags & SYMBOL_MASK, tags & SYMBOL_MASK);
  }

  private static boolean matchesTag(long storedTag, long tag) {
    return storedTag == 0 || tag == 0 || storedTag == tag;
  }

  /** Returns 0 only if {@code hash} is 0. */
  private static long createTag(long hash, long mask) {
    return hash != 0 && (hash & mask) == 0 ? mask : hash & mask;
  }
}

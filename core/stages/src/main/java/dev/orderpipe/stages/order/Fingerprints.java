package dev.orderpipe.stages.order;

/**
 * An index entry's fingerprint: the hash of the request's values, with tags in the low bits by
 * exclusive or. One tag is the client's, and a cancel has another for its symbol and side. A tag is
 * 0 if the request lacks that part, and then matches every value.
 */
final class Fingerprints {
  private static final int TAG_BITS = 28;
  private static final int CONDITION_BITS = 12;

  private Fingerprints() {}

  static long createFingerprint(PlannedRecord request) {
    return request.valueHash ^ getTags(request);
  }

  /** Returns whether {@code request} repeats the request whose entry has {@code fingerprint}. */
  static boolean matches(long fingerprint, PlannedRecord request) {
    long storedTags = fingerprint ^ request.valueHash;
    long tags = getTags(request);
    long conditionMask = (1L << getConditionBits(request)) - 1;
    return storedTags >>> TAG_BITS == 0
        && matchesTag(storedTags & conditionMask, tags & conditionMask)
        && matchesTag(storedTags & ~conditionMask, tags & ~conditionMask);
  }

  private static boolean matchesTag(long storedTag, long tag) {
    return storedTag == 0 || tag == 0 || storedTag == tag;
  }

  private static long getTags(PlannedRecord request) {
    int conditionBits = getConditionBits(request);
    return (createTag(request.clientHash, TAG_BITS - conditionBits) << conditionBits)
        | createTag(request.conditionHash, CONDITION_BITS);
  }

  private static int getConditionBits(PlannedRecord request) {
    return request.isCancel ? CONDITION_BITS : 0;
  }

  private static long createTag(long hash, int bitCount) {
    return hash == 0 ? 0 : Math.max(1, hash >>> (Long.SIZE - bitCount));
  }
}

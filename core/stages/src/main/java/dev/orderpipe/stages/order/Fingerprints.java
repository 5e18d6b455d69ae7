package dev.orderpipe.stages.order;

/**
 * An index entry's fingerprint: the hash of the request's values, with the client's tag in the low
 * bits by exclusive or. The tag is 0 without a client, and then matches every client.
 */
final class Fingerprints {
  private static final int TAG_BITS = 28;

  private Fingerprints() {}

  static long createFingerprint(PlannedRecord request) {
    return request.valueHash ^ getTag(request.clientHash);
  }

  /** Returns whether {@code request} repeats the request whose entry has {@code fingerprint}. */
  static boolean matches(long fingerprint, PlannedRecord request) {
    long storedTag = fingerprint ^ request.valueHash;
    long tag = getTag(request.clientHash);
    return storedTag >>> TAG_BITS == 0 && (storedTag == 0 || tag == 0 || storedTag == tag);
  }

  private static long getTag(long clientHash) {
    return clientHash == 0 ? 0 : Math.max(1, clientHash >>> (Long.SIZE - TAG_BITS));
  }
}

package dev.orderpipe.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The hash chain of a stream of batches: the log's entry hash, and each link's digest. */
public final class BatchDigest {
  /** The unkeyed hash function of all digests. It detects faults, not forgery. */
  public static final Hasher64 HASHER = Hashing.komihash5_0();

  private BatchDigest() {}

  /** Returns the digest of the stream through the batch at {@code index}. */
  public static long chain(
      long previousDigest,
      long index,
      long inputDigest,
      long stageDigest,
      Buffer payload,
      int offset,
      int length) {
    return HASHER.hashLongLongLongToLong(
        HASHER.hashLongLongLongToLong(previousDigest, index, inputDigest),
        stageDigest,
        HASHER.hashBytesToLong(payload.byteArray(), offset, length));
  }
}

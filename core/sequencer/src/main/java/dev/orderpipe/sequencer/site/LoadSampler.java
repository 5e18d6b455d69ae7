package dev.orderpipe.sequencer.site;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RequestReader;
import java.util.Arrays;
import java.util.SplittableRandom;

/** A uniform sample of the account hashes of requests, from which a split takes its boundary. */
final class LoadSampler {
  /** The standard error of each half's share is 0.8%. */
  private static final int CAPACITY = 4096;

  /** Fewer requests say less about the load than the even spread of the accounts does. */
  private static final int MIN_SAMPLE_COUNT = 200;

  private final long[] hashes = new long[CAPACITY];
  private final BatchReader batch = new BatchReader();
  private final RequestReader request = new RequestReader();
  private final SplittableRandom random;
  private long requestCount;

  LoadSampler(long seed) {
    random = new SplittableRandom(seed);
  }

  void addBatch(Buffer payload, int offset, int length) {
    batch.wrap(payload, offset, length);
    while (batch.next()) {
      if (batch.getRecordType().hasRequestId()) {
        long index = requestCount < CAPACITY ? requestCount : random.nextLong(requestCount + 1);
        if (index >= CAPACITY) {
          requestCount++;
        } else if (request.wrap(batch).isValid()) {
          hashes[(int) index] = HashRange.hashAccount(request.getAccount());
          requestCount++;
        }
      }
    }
  }

  /** Returns the child's first hash. {@code range} must have at least two hashes. */
  long selectBoundary(HashRange range) {
    long width = range.lastHash() - range.firstHash();
    // The offsets in the range, with the sign bit inverted for a signed sort.
    long[] keys =
        Arrays.stream(hashes, 0, (int) Math.min(requestCount, CAPACITY))
            .filter(range::containsHash)
            .map(hash -> (hash - range.firstHash()) ^ Long.MIN_VALUE)
            .sorted()
            .toArray();
    // The parent gets the keys before splitIndex. One account's keys are equal, and stay together.
    int splitIndex = 0;
    for (int index = 1; index < keys.length; index++) {
      if (keys[index] != keys[index - 1]
          && Math.abs(2 * index - keys.length) < Math.abs(2 * splitIndex - keys.length)) {
        splitIndex = index;
      }
    }
    if (keys.length < MIN_SAMPLE_COUNT || splitIndex == 0) {
      return range.firstHash() + (width >>> 1) + 1;
    }
    long gap = keys[splitIndex] - keys[splitIndex - 1];
    return range.firstHash() + (keys[splitIndex] ^ Long.MIN_VALUE) - (gap >>> 1);
  }
}

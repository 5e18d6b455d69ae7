package dev.orderpipe.stages.table;

import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Derives the index and the hashes of a loaded table on several threads. Inserting the rows in
 * their order would miss the cache for each. So the first pass only appends each entry to its
 * bucket's memory, and the second arranges one bucket at a time.
 */
final class IndexBuilder {
  /**
   * The threads alternate after so many segments, so each gets an equal share of the occupied rows.
   */
  private static final int SEGMENTS_PER_TURN = 64;

  /** Exceeds the size of the largest bucket, and leaves a quarter of it vacant. */
  private static final int MAX_STAGED_ENTRIES = KeyIndex.BUCKET_CAPACITY * 3 / 4;

  private final LoadThreads threads;
  private final LongTable table;
  private final TableSummary summary;
  private final BlockHashes blockHashes;

  /** By thread: the argument of {@link BlockHashes#addToSum}. */
  private final long[] hashDifferences;

  /** By thread and bucket. */
  private final int[][] appendedCounts;

  /** By thread: the entries of buckets that many equal values of column 0 have filled. */
  private final LongStream.Builder[] excessEntries;

  IndexBuilder(
      LongTable table, TableSummary summary, BlockHashes blockHashes, LoadThreads threads) {
    this.threads = threads;
    hashDifferences = new long[threads.count()];
    excessEntries =
        Stream.generate(LongStream::builder)
            .limit(threads.count())
            .toArray(LongStream.Builder[]::new);
    this.table = table;
    this.summary = summary;
    this.blockHashes = blockHashes;
    table.resetIndex(summary.size());
    appendedCounts = new int[threads.count()][table.getBucketCount()];
  }

  /** Fills the index and the hashes. Blocking. */
  void build() {
    threads.runPass(this::appendEntries);
    threads.runPass(this::arrangeBuckets);
    for (LongStream.Builder entries : excessEntries) {
      entries
          .build()
          .forEach(entry -> table.indexRow(KeyIndex.getHash(entry), KeyIndex.getRow(entry)));
    }
    blockHashes.addToSum(LongStream.of(hashDifferences).sum());
  }

  private void appendEntries(int thread) {
    long hashDifference = 0;
    for (int segment = 0; segment < summary.getSegmentCount(); segment++) {
      if (segment / SEGMENTS_PER_TURN % threads.count() == thread) {
        int firstRow = segment * Rows.SEGMENT_ROWS;
        int endRow = firstRow + summary.countRows(segment);
        hashDifference += blockHashes.hashLoadedRows(firstRow, endRow);
        appendRows(thread, firstRow, endRow);
      }
    }
    hashDifferences[thread] = hashDifference;
  }

  private void appendRows(int thread, int firstRow, int endRow) {
    int[] counts = appendedCounts[thread];
    int maxCount = MAX_STAGED_ENTRIES / threads.count();
    for (int row = firstRow; row < endRow; row++) {
      long key = table.getValue(row, 0);
      if (key == 0) {
        continue;
      }
      int hash = table.hashKey(key);
      long bucket = table.getBucket(hash);
      int ordinal = KeyIndex.getBucketOrdinal(bucket);
      long entry = KeyIndex.createEntry(hash, row);
      if (counts[ordinal] < maxCount) {
        KeyIndex.stageEntry(bucket, thread * maxCount + counts[ordinal]++, entry);
      } else {
        excessEntries[thread].add(entry);
      }
    }
  }

  private void arrangeBuckets(int thread) {
    long[] scratch = new long[MAX_STAGED_ENTRIES];
    for (int bucket = thread; bucket < table.getBucketCount(); bucket += threads.count()) {
      table.arrangeStagedEntries(bucket, scratch);
    }
  }
}

package dev.orderpipe.stages.table;

import dev.orderpipe.io.Environment;
import java.io.IOException;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;

/**
 * Derives the index and the hashes of a loaded table on two threads. Inserting the rows in their
 * order would miss the cache for each. So the first pass only appends each entry to its bucket's
 * memory, and the second arranges one bucket at a time.
 */
final class IndexBuilder {
  private static final int THREAD_COUNT = 2;

  /** The threads alternate after so many segments, so each gets half of the occupied rows. */
  private static final int SEGMENTS_PER_TURN = 64;

  /** Exceeds a thread's share of the largest bucket, and leaves a quarter of it vacant. */
  private static final int MAX_APPENDED_ENTRIES = KeyIndex.BUCKET_CAPACITY * 3 / 4 / THREAD_COUNT;

  private final LongTable table;
  private final TableSummary summary;
  private final BlockHashes blockHashes;

  /** By thread: the argument of {@link BlockHashes#addToSum}. */
  private final long[] hashDifferences = new long[THREAD_COUNT];

  /** By thread and bucket. */
  private final int[][] appendedCounts;

  /** By thread: the entries of buckets that many equal values of column 0 have filled. */
  private final LongStream.Builder[] excessEntries = {LongStream.builder(), LongStream.builder()};

  IndexBuilder(LongTable table, TableSummary summary, BlockHashes blockHashes) {
    this.table = table;
    this.summary = summary;
    this.blockHashes = blockHashes;
    table.resetIndex(summary.size());
    appendedCounts = new int[THREAD_COUNT][table.getBucketCount()];
  }

  /** Fills the index and the hashes. Blocking. */
  void build(Environment environment) throws IOException {
    runOnBothThreads(environment, this::appendEntries);
    runOnBothThreads(environment, this::arrangeBuckets);
    for (LongStream.Builder entries : excessEntries) {
      entries
          .build()
          .forEach(entry -> table.indexRow(KeyIndex.getHash(entry), KeyIndex.getRow(entry)));
    }
    blockHashes.addToSum(LongStream.of(hashDifferences).sum());
  }

  private void runOnBothThreads(Environment environment, IntConsumer pass) throws IOException {
    environment.runConcurrently(
        () -> {
          pass.accept(0);
          return this;
        },
        () -> pass.accept(1));
  }

  private void appendEntries(int thread) {
    long hashDifference = 0;
    for (int segment = 0; segment < summary.getSegmentCount(); segment++) {
      if (segment / SEGMENTS_PER_TURN % THREAD_COUNT == thread) {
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
    for (int row = firstRow; row < endRow; row++) {
      long key = table.getValue(row, 0);
      if (key == 0) {
        continue;
      }
      int hash = table.hashKey(key);
      long bucket = table.getBucket(hash);
      int ordinal = KeyIndex.getBucketOrdinal(bucket);
      long entry = KeyIndex.createEntry(hash, row);
      if (counts[ordinal] < MAX_APPENDED_ENTRIES) {
        KeyIndex.stageEntry(bucket, thread * MAX_APPENDED_ENTRIES + counts[ordinal]++, entry);
      } else {
        excessEntries[thread].add(entry);
      }
    }
  }

  private void arrangeBuckets(int thread) {
    long[] scratch = new long[THREAD_COUNT * MAX_APPENDED_ENTRIES];
    for (int bucket = thread; bucket < table.getBucketCount(); bucket += THREAD_COUNT) {
      table.arrangeStagedEntries(bucket, scratch);
    }
  }
}

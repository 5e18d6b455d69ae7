package dev.orderpipe.migration.risk;

import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.util.List;

/**
 * Loads the files of a snapshot of format 3 or 4, oldest first, so that later rows replace earlier
 * ones. After two values, each table has its counts of segments and rows. Each segment with saved
 * rows then has its index, the masks of the saved rows and of the occupied ones among them, and
 * those rows. {@link #END_OF_TABLE} follows the last.
 */
final class TableChainReader {
  static final String FILE_PREFIX = "tables/";

  private static final int END_OF_TABLE = -1;
  private static final int SEGMENT_ROWS = Long.SIZE;

  private TableChainReader() {}

  /** Blocking. */
  static void loadTables(List<LongTable> tables, FileStore store, List<StoredFile> files)
      throws IOException {
    int[] segmentCounts = new int[tables.size()];
    for (StoredFile file : files) {
      store.verify(file);
      try (StoredFileReader bytes = store.openReader(file)) {
        PackedLongReader input = new PackedLongReader(bytes);
        input.readLong();
        input.readLong();
        for (int i = 0; i < tables.size(); i++) {
          segmentCounts[i] = (int) input.readLong();
          input.readLong();
          readSegments(tables.get(i), input);
        }
      }
    }
    for (int i = 0; i < tables.size(); i++) {
      tables.get(i).finishLoad(segmentCounts[i] * SEGMENT_ROWS);
    }
  }

  private static void readSegments(LongTable table, PackedLongReader input) throws IOException {
    long[] values = new long[table.getColumnCount()];
    for (long segment = input.readLong(); segment != END_OF_TABLE; segment = input.readLong()) {
      long savedMask = input.readLong();
      long occupiedMask = input.readLong();
      for (long mask = savedMask; mask != 0; mask &= mask - 1) {
        int row = (int) segment * SEGMENT_ROWS + Long.numberOfTrailingZeros(mask);
        if ((occupiedMask & Long.lowestOneBit(mask)) == 0) {
          table.eraseRow(row);
        } else {
          long key = input.readLong();
          for (int column = 0; column < values.length; column++) {
            values[column] = input.readLong();
          }
          table.writeRow(row, key, values);
        }
      }
    }
  }
}

package dev.orderpipe.migration.risk;

import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Loads a verified snapshot file of format version 2. After an 8-byte marker its packed values are
 * each table's size, and then groups of table ID, row count and rows. Version 1 has the same
 * values, without the marker and not packed.
 *
 * <p>Each replica wrote the rows in another order. They are inserted by key, so that they get the
 * same indexes everywhere.
 */
final class Format2Reader {
  static final String FILE_NAME = "risk-tables";
  private static final long MARKER = -1;

  /** The risk stage's tables in that version. Further columns are 0, and further tables empty. */
  private static final List<Integer> COLUMN_COUNTS = List.of(5, 4, 2, 3);

  private final List<LongTable> tables;
  private final FileStore store;
  private final StoredFile file;

  Format2Reader(List<LongTable> tables, FileStore store, StoredFile file) {
    this.tables = tables.subList(0, Math.min(tables.size(), COLUMN_COUNTS.size()));
    this.store = store;
    this.file = file;
  }

  void loadTables() throws IOException {
    insertKeys();
    try (StoredFileReader bytes = store.openReader(file)) {
      PackedLongReader input = readValues(bytes);
      for (int tableId = 0; tableId < tables.size(); tableId++) {
        input.readLong();
      }
      readRows(input, this::setValues);
    }
  }

  private void insertKeys() throws IOException {
    long[][] keys = new long[tables.size()][];
    int[] keyCounts = new int[tables.size()];
    try (StoredFileReader bytes = store.openReader(file)) {
      PackedLongReader input = readValues(bytes);
      for (int tableId = 0; tableId < tables.size(); tableId++) {
        keys[tableId] = new long[(int) input.readLong()];
      }
      readRows(input, (row, tableId) -> keys[tableId][keyCounts[tableId]++] = row[0]);
    }
    for (int tableId = 0; tableId < tables.size(); tableId++) {
      tables.get(tableId).clear();
      Arrays.sort(keys[tableId]);
      Arrays.stream(keys[tableId]).forEach(tables.get(tableId)::insertRow);
    }
  }

  private void setValues(long[] keyAndValues, int tableId) {
    LongTable table = tables.get(tableId);
    int row = table.findRow(keyAndValues[0]);
    for (int column = 0; column < keyAndValues.length - 1; column++) {
      table.setValue(row, column, keyAndValues[1 + column]);
    }
  }

  private PackedLongReader readValues(StoredFileReader bytes) throws IOException {
    boolean isPacked;
    try (StoredFileReader start = store.openReader(file)) {
      isPacked = start.readLong() == MARKER;
    }
    bytes.skipNBytes(isPacked ? Long.BYTES : 0);
    return new PackedLongReader(bytes, isPacked);
  }

  private void readRows(PackedLongReader input, ObjIntConsumer<long[]> consumer)
      throws IOException {
    while (input.hasNext()) {
      int tableId = (int) input.readLong();
      long[] keyAndValues = new long[1 + COLUMN_COUNTS.get(tableId)];
      for (long rowCount = input.readLong(); rowCount > 0; rowCount--) {
        for (int i = 0; i < keyAndValues.length; i++) {
          keyAndValues[i] = input.readLong();
        }
        consumer.accept(keyAndValues, tableId);
      }
    }
  }
}

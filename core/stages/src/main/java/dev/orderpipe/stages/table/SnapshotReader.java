package dev.orderpipe.stages.table;

import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.util.List;

/**
 * Loads a verified snapshot file. Its values are each table's size, and then the groups of {@link
 * TableSnapshot}.
 */
final class SnapshotReader {
  private final long[] values = new long[PackedLongs.MAX_BLOCK_VALUES];
  private final List<LongTable> tables;
  private final StoredFileReader input;

  SnapshotReader(List<LongTable> tables, StoredFileReader input) {
    this.tables = tables;
    this.input = input;
  }

  void readRows() throws IOException {
    long firstValue = input.readLong();
    if (firstValue == PackedLongs.FILE_MARKER) {
      readPackedRows();
    } else {
      readFormatVersion1(firstValue);
    }
  }

  private void readPackedRows() throws IOException {
    PackedLongs unpacker = new PackedLongs();
    int count = unpacker.readBlock(input, values);
    for (int i = 0; i < tables.size(); i++) {
      tables.get(i).reset(values[i]);
    }
    loadGroups(tables.size(), count);
    while (input.getRemainingBytes() > 0) {
      loadGroups(0, unpacker.readBlock(input, values));
    }
  }

  private void loadGroups(int start, int end) {
    int offset = start;
    while (offset < end) {
      LongTable table = tables.get((int) values[offset++]);
      for (long rowCount = values[offset++]; rowCount > 0; rowCount--) {
        table.loadRow(values, offset);
        offset += 1 + table.getSegments().getColumnCount();
      }
    }
  }

  private void readFormatVersion1(long firstTableSize) throws IOException {
    for (int i = 0; i < tables.size(); i++) {
      tables.get(i).reset(i == 0 ? firstTableSize : input.readLong());
    }
    while (input.getRemainingBytes() > 0) {
      LongTable table = tables.get((int) input.readLong());
      for (long rowCount = input.readLong(); rowCount > 0; rowCount--) {
        for (int i = 0; i <= table.getSegments().getColumnCount(); i++) {
          values[i] = input.readLong();
        }
        table.loadRow(values, 0);
      }
    }
  }
}

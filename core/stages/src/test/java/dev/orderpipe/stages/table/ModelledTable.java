package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Environment;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A table of two columns, and a model of its values and row indexes. */
final class ModelledTable {
  record Row(int index, long value) {}

  record Content(Map<Long, Row> rowsByKey, long hash) {}

  private final TableSet tables;
  private final LongTable table;
  private final Map<Long, Row> rowsByKey = new HashMap<>();
  private final BitSet occupiedRows = new BitSet();

  ModelledTable(Environment environment, FileStore store) {
    this(new TableSet(environment, store));
  }

  ModelledTable(TableSet tables) {
    this.tables = tables;
    table = tables.createTable(2);
  }

  TableSet getTables() {
    return tables;
  }

  LongTable getTable() {
    return table;
  }

  Content copyContent() {
    return new Content(new HashMap<>(rowsByKey), tables.getContentHash());
  }

  /** Loads {@code snapshot}, and asserts that it holds {@code expected}. */
  void loadSnapshot(List<StoredFile> snapshot, Content expected) throws IOException {
    tables.load(snapshot);
    rowsByKey.putAll(expected.rowsByKey());
    rowsByKey.values().forEach(row -> occupiedRows.set(row.index()));
    assertContent();
    assertThat(tables.getContentHash()).isEqualTo(expected.hash());
  }

  void setValue(long key, long value) {
    table.setValue(table.findOrInsertRow(key), 1, value);
    Row previous = rowsByKey.get(key);
    int index = previous == null ? occupiedRows.nextClearBit(0) : previous.index();
    occupiedRows.set(index);
    rowsByKey.put(key, new Row(index, value));
  }

  void changeRandomRows(int changeCount, int keyCount, RandomGenerator random) {
    for (int i = 0; i < changeCount; i++) {
      long key = 1L + random.nextInt(keyCount);
      if (random.nextInt(3) > 0) {
        setValue(key, random.nextLong());
      } else if (rowsByKey.containsKey(key)) {
        occupiedRows.clear(rowsByKey.remove(key).index());
        table.removeRow(table.findRow(key));
      }
    }
  }

  void clear() {
    table.clear();
    rowsByKey.clear();
    occupiedRows.clear();
  }

  void assertContent() {
    Map<Long, Row> actual = new HashMap<>();
    for (int row = table.findNextRow(0);
        row != LongTable.ABSENT;
        row = table.findNextRow(row + 1)) {
      long key = table.getKey(row);
      actual.put(key, new Row(table.findRow(key), table.getValue(row, 0) + table.getValue(row, 1)));
    }
    assertThat(actual.equals(rowsByKey)).as("the table equals its model").isTrue();
    assertThat(table.size()).isEqualTo(rowsByKey.size());
    assertThat(table.findRow(0)).isEqualTo(LongTable.ABSENT);
  }
}

package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A table of a key and two values, and a model of its values and rows. */
final class ModelledTable implements Agent {
  record Row(int index, long value) {}

  record Content(Map<Long, Row> rowsByKey, List<Integer> vacantRows, long hash) {}

  private final TableSet tables;
  private final LongTable table;
  private final Map<Long, Row> rowsByKey = new HashMap<>();
  private final List<Integer> vacantRows = new ArrayList<>();

  ModelledTable(Environment environment, FileStore store) {
    this(new TableSet(environment, store));
  }

  ModelledTable(TableSet tables) {
    this.tables = tables;
    table = tables.createTable(1, 3);
  }

  @Override
  public int doWork(long nowNs) {
    tables.replenishSpareMemory();
    return 0;
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  TableSet getTables() {
    return tables;
  }

  LongTable getTable() {
    return table;
  }

  Content copyContent() {
    return new Content(new HashMap<>(rowsByKey), List.copyOf(vacantRows), tables.getContentHash());
  }

  /** Loads {@code snapshot}, and asserts that it holds {@code expected}. */
  void loadSnapshot(List<StoredFile> snapshot, Content expected) throws IOException {
    tables.load(snapshot);
    rowsByKey.putAll(expected.rowsByKey());
    vacantRows.addAll(expected.vacantRows());
    assertContent();
    assertThat(tables.getContentHash()).isEqualTo(expected.hash());
  }

  void setValue(long key, long value) {
    Row previous = rowsByKey.get(key);
    int row;
    if (previous == null) {
      table.insertRow(new long[] {key, 0, value});
      row = vacantRows.isEmpty() ? rowsByKey.size() : vacantRows.removeLast();
    } else {
      table.createCursor().moveTo(table.findRow(key)).setValue(2, value);
      row = previous.index();
    }
    rowsByKey.put(key, new Row(row, value));
  }

  void changeRandomRows(int changeCount, int keyCount, RandomGenerator random) {
    for (int i = 0; i < changeCount; i++) {
      long key = 1L + random.nextInt(keyCount);
      shrinkTable(random.nextInt(50) == 0 ? 3 : 0);
      if (random.nextInt(3) > 0) {
        setValue(key, random.nextLong());
      } else if (rowsByKey.containsKey(key)) {
        removeKey(key);
      }
    }
  }

  void clear() {
    rowsByKey.keySet().stream().sorted().toList().forEach(this::removeKey);
    shrinkTable(table.getRowCount());
  }

  void shrinkTable(int maxRowCount) {
    for (int i = 0; i < maxRowCount && !vacantRows.isEmpty(); i++) {
      Integer lastRow = table.getRowCount() - 1;
      long key = table.getValue(lastRow, 0);
      table.dropLastRow();
      if (key == 0) {
        vacantRows.remove(/* index */ vacantRows.lastIndexOf(lastRow));
      } else {
        rowsByKey.compute(key, (_, row) -> new Row(vacantRows.removeLast(), row.value()));
      }
    }
  }

  private void removeKey(long key) {
    vacantRows.add(rowsByKey.remove(key).index());
    table.removeRow(table.findRow(key));
  }

  void assertContent() {
    Map<Long, Row> actual = new HashMap<>();
    for (int ordinal = table.findOccupiedOrdinal(0);
        ordinal != LongTable.ABSENT;
        ordinal = table.findOccupiedOrdinal(ordinal + 1)) {
      int row = ordinal;
      long key = table.getValue(row, 0);
      actual.put(key, new Row(table.findRow(key), table.getValue(row, 1) + table.getValue(row, 2)));
    }
    assertThat(actual.equals(rowsByKey)).as("the table equals its model").isTrue();
    assertThat(table.size()).isEqualTo(rowsByKey.size());
    assertThat(table.findRow(0)).isEqualTo(LongTable.ABSENT);
  }
}

package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongTableTest {
  /** Needs several slabs for the rows and for the buckets of the index. */
  private static final int ROW_COUNT = 2_500_000;

  private final SharedTableState shared = new SharedTableState();

  @Test
  void largeTableFindsEveryKeyAndReusesTheRowVacatedLast() {
    LongTable table = new LongTable(0, 1, 2, shared, 1);
    IntStream.range(0, ROW_COUNT).forEach(ordinal -> table.insertRow(new long[] {ordinal + 1, 0}));
    assertThat(table.getBucketCount() * KeyIndex.BUCKET_CAPACITY * Long.BYTES)
        .isBetween(20 * ROW_COUNT, KeyIndex.MAX_BYTES_PER_KEY * ROW_COUNT);
    List<Integer> vacated = List.of(7, 1_048_575, 1_048_576, ROW_COUNT - 1);
    vacated.forEach(ordinal -> table.removeRow(ordinal));
    assertThat(vacated).allMatch(ordinal -> table.findRow(ordinal + 1L) == LongTable.ABSENT);

    vacated.reversed().forEach(ordinal -> table.insertRow(new long[] {ordinal + 1, 0}));
    table.insertRow(new long[] {ROW_COUNT + 1, 0});
    assertThat(
            IntStream.rangeClosed(0, ROW_COUNT)
                .filter(ordinal -> table.findRow(ordinal + 1L) != ordinal))
        .isEmpty();
  }

  @Test
  void keysThatDifferInAnyKeyColumnHaveTheirOwnRows() {
    LongTable table = new LongTable(0, 3, 4, shared, 1);
    List<long[]> keys =
        List.of(new long[] {5, 1, 1, 0}, new long[] {5, 2, 1, 0}, new long[] {5, 1, 2, 0});
    List<Integer> rows = keys.stream().map(table::insertRow).toList();
    table.removeRow(rows.getFirst());

    assertThat(keys.stream().map(key -> table.findRow(key[0], key[1], key[2])))
        .containsExactly(LongTable.ABSENT, rows.get(1), rows.get(2));
  }

  @Test
  void changeOfTheAbsentRowThrowsAndChangesNothing() {
    RowCursor cursor = new LongTable(0, 1, 2, shared, 1).createCursor();

    assertThatThrownBy(() -> cursor.addToValue(1, 1)).isInstanceOf(RuntimeException.class);
    assertThat(cursor.getValue(1)).isZero();
    assertThat(shared.getContentHash()).isZero();
  }
}

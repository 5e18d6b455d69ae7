package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongTableTest {
  /** Needs three summary words of the allocator, and about 70 buckets. */
  private static final int ROW_COUNT = 600_000;

  private final LongTable table = new LongTable(0, 1, new HashSum.Total());

  @Test
  void largeTableFindsEveryKeyAndReusesItsLowestRows() {
    IntStream.range(0, ROW_COUNT).forEach(row -> table.insertRow(row + 1L));
    List<Integer> vacatedRows = List.of(7, 262_143, 262_144, 599_999);

    vacatedRows.reversed().forEach(table::removeRow);
    assertThat(vacatedRows).allMatch(row -> table.findRow(row + 1L) == LongTable.ABSENT);
    vacatedRows.forEach(row -> table.insertRow(row + 1L));
    table.insertRow(ROW_COUNT + 1L);

    assertThat(IntStream.rangeClosed(0, ROW_COUNT).filter(row -> table.findRow(row + 1L) != row))
        .isEmpty();
  }

  @Test
  void insertOfAPresentKeyChangesNothing() {
    int row = table.tryInsertRow(5, new long[] {1});
    long hash = table.getContentHash();

    assertThat(table.tryInsertRow(5, new long[] {2})).isEqualTo(LongTable.ABSENT);

    assertThat(table.getValue(row, 0)).isEqualTo(1);
    assertThat(table.getContentHash()).isEqualTo(hash);
    assertThat(table.insertRow(6)).isEqualTo(row + 1);
  }
}

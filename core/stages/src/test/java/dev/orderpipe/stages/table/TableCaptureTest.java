package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TableCaptureTest {
  private static final int COLUMN_COUNT = 5;
  private static final int KEY_COUNT = 2000;

  private final SharedTableState shared = new SharedTableState();
  private final LongTable table = new LongTable(0, 1, COLUMN_COUNT, shared, 1);
  private final Slabs changeMasks = new Slabs(shared.memory, Long.BYTES);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anotherThreadReadsTheCapturedRowsWhileTheyChange() {
    for (int round = 0; round < 200; round++) {
      long expectedHash = shared.getContentHash();
      shared.beginEpoch();
      table.beginCapture();
      CompletableFuture<Boolean> started = new CompletableFuture<>();
      CompletableFuture<Long> hash =
          CompletableFuture.supplyAsync(
              () -> {
                started.complete(true);
                return hashCapturedRows();
              });
      while (!hash.isDone()) {
        if (started.isDone()) {
          toggleRandomKey();
        }
      }

      assertThat(hash.join()).isEqualTo(expectedHash);
    }
  }

  private void toggleRandomKey() {
    long key = 1L + random.nextInt(KEY_COUNT);
    int row = table.findRow(key);
    if (row == LongTable.ABSENT) {
      table.insertRow(new long[] {key, 0, 0, 0, random.nextLong()});
    } else if (random.nextBoolean()) {
      table.createCursor().moveTo(row).addToValue(2, random.nextLong());
    } else {
      table.removeRow(row);
    }
  }

  private long hashCapturedRows() {
    TableCapture capture = table.getCapture();
    long[] rows = new long[Rows.SEGMENT_ROWS * COLUMN_COUNT];
    long hash = 0;
    capture.moveChangesTo(changeMasks, 0);
    for (int segment = 0; segment < capture.getSummary().getSegmentCount(); segment++) {
      int firstRow = segment * Rows.SEGMENT_ROWS;
      int rowCount = capture.getSummary().countRows(segment);
      capture.readRows(firstRow, rowCount, rows);
      hash += table.hashRows(firstRow, rowCount, rows);
    }
    capture.end();
    return hash;
  }
}

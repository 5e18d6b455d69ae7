package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.stages.table.LongTable;
import dev.orderpipe.stages.table.TableSet;
import dev.orderpipe.storage.FileStore;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RiskSettingsTest {
  private static final int MAX_ACCOUNTS = 40_000;
  private static final int SHARED_ROWS = RiskSettings.POSITIONS_PER_ACCOUNT * MAX_ACCOUNTS;

  private final RiskTables tables;
  private final RiskSettings settings;

  RiskSettingsTest() throws IOException {
    Simulation simulation = new Simulation(1);
    tables =
        RiskTables.create(
            new TableSet(simulation.createProcess("risk"), new FileStore(simulation.createDisk())));
    settings = new RiskSettings(tables);
    settings.maxAccountRows.set(MAX_ACCOUNTS);
  }

  @Test
  void controlsBeyondTheirOwnRowsLowerTheLimitOfPositions() {
    assertThat(settings.getMaxControls()).isEqualTo(MAX_ACCOUNTS);
    assertThat(settings.getMaxPositions()).isEqualTo(SHARED_ROWS);

    insertRows(tables.controls(), Controls.COLUMN_COUNT, RiskSettings.MIN_ROW_LIMIT + 100);

    assertThat(settings.getMaxPositions()).isEqualTo(SHARED_ROWS - 100);
  }

  @Test
  void fullPositionsLeaveTheControlsTheirOwnRows() {
    insertRows(tables.positions(), Positions.COLUMN_COUNT, SHARED_ROWS);
    insertRows(tables.controls(), Controls.COLUMN_COUNT, RiskSettings.MIN_ROW_LIMIT - 1);

    assertThat(settings.getMaxControls()).isEqualTo(RiskSettings.MIN_ROW_LIMIT);
    assertThat(settings.isAtControlLimit()).isFalse();
  }

  private static void insertRows(LongTable table, int columnCount, int rowCount) {
    long[] columns = new long[columnCount];
    for (columns[0] = 1; columns[0] <= rowCount; columns[0]++) {
      table.insertRow(columns);
    }
  }
}

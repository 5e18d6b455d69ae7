package dev.orderpipe.migration.risk;

import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The risk stage's tables. A snapshot of format 2 holds the leading columns of the first four. */
final class RiskTables {
  final RiskSettings settings;
  final Accounts accounts;
  final OpenOrders orders;
  final FillTotals fills;
  final Controls controls;

  /** In the order of the snapshot. */
  private final List<LongTable> tables = new ArrayList<>();

  RiskTables() {
    settings = new RiskSettings(createTable(RiskSettings.Column.values().length));
    accounts = new Accounts(createTable(Accounts.COLUMN_COUNT), settings);
    LongTable migratedOrderTable = createTable(OpenOrders.MIGRATED_COLUMN_COUNT);
    LongTable controlTable = createTable(Controls.COLUMN_COUNT);
    orders =
        new OpenOrders(
            createTable(OpenOrders.COLUMN_COUNT), migratedOrderTable, accounts, settings);
    fills = new FillTotals(createTable(FillTotals.COLUMN_COUNT), settings);
    ClientSwitches clientSwitches = new ClientSwitches(createTable(ClientSwitches.COLUMN_COUNT));
    controls = new Controls(controlTable, clientSwitches, accounts, settings);
  }

  /** Replaces the initial state by that of {@code snapshot}, unless that is empty. Blocking. */
  void load(FileStore store, List<StoredFile> snapshot) throws IOException {
    if (snapshot.isEmpty()) {
      return;
    }
    if (snapshot.getFirst().name().equals(Format2Reader.FILE_NAME)) {
      store.verify(snapshot.getFirst());
      new Format2Reader(tables, store, snapshot.getFirst()).loadTables();
    } else {
      TableChainReader.loadTables(tables, store, snapshot);
    }
    controls.countEngagedSwitches();
  }

  long getContentHash() {
    long hash = 0;
    for (int i = 0; i < tables.size(); i++) {
      hash += tables.get(i).getContentHash();
    }
    return hash;
  }

  private LongTable createTable(int columnCount) {
    tables.add(new LongTable(tables.size(), columnCount));
    return tables.getLast();
  }
}

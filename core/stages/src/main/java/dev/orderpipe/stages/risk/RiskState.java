package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.table.LongTable.ABSENT;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.TextField;
import java.util.Arrays;

/** The views of the risk stage's loaded tables. Each constructor uses only the views above it. */
final class RiskState {
  final RiskTables tables;
  final RiskSettings settings;
  final OrderExpiry expiry;
  final FirmExposure firm = new FirmExposure();
  final BudgetDivision division;
  final Groups groups;
  final Accounts accounts;
  final FillTotals fills;
  final Instruments instruments;
  final Replaces replaces;
  final FormerNames formerNames;
  final OpenOrders orders;
  final Clients clients;
  final Controls controls;
  final DuplicateWindows duplicates;

  RiskState(RiskTables tables) {
    this.tables = tables;
    settings = new RiskSettings(tables);
    expiry = new OrderExpiry(settings);
    division = new BudgetDivision(settings);
    groups = new Groups(tables.groups(), expiry);
    accounts =
        new Accounts(tables.accounts(), tables.accountRowCache(), settings, expiry, groups, firm);
    fills = new FillTotals(tables.fillTotals(), settings);
    instruments = new Instruments(tables.instruments(), settings);
    replaces = new Replaces(tables.replaces(), settings);
    formerNames = new FormerNames(tables.formerNames(), settings);
    orders = new OpenOrders(tables, this);
    clients = new Clients(tables.clients());
    controls = new Controls(tables.controls(), this);
    duplicates = new DuplicateWindows(tables.duplicates(), settings);
  }

  Positions createPositionCursor() {
    return new Positions(tables.positions(), this);
  }

  /** Visits the accounts in the unsigned order of their IDs. Changes no state. */
  void forEachAccount(AccountVisitor visitor) {
    Positions position = createPositionCursor();
    Buffer symbol = new Buffer(Limits.MAX_SYMBOL_LENGTH);
    long[] sortKeys = new long[tables.accounts().size()];
    int count = 0;
    for (int ordinal = 0; ordinal < accounts.getRowCount(); ordinal++) {
      if (accounts.moveToOccupiedRow(ordinal) && !settings.hasMoved(accounts.getAccount())) {
        sortKeys[count++] = accounts.getAccount() ^ Long.MIN_VALUE;
      }
    }
    Arrays.sort(sortKeys, 0, count);
    for (int index = 0; index < count; index++) {
      accounts.moveToOccupiedRow(tables.accounts().findRow(sortKeys[index] ^ Long.MIN_VALUE));
      accounts.visitAccount(visitor);
      for (int row = accounts.getFirstPositionRow(); row != ABSENT; row = position.getNextRow()) {
        position.moveTo(row);
        instruments.moveTo(position.getInstrumentRow());
        visitor.visitPosition(
            new TextField().wrap(symbol, 0, instruments.copySymbol(symbol)).toString(),
            position.isShort(),
            Quantities.fromMillionths(position.getQuantity()),
            position.getCollateral());
      }
    }
  }
}

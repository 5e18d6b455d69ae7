package dev.orderpipe.stages.risk;

/** The views of the risk stage's loaded tables. */
final class RiskState {
  final RiskSettings settings;
  final OrderExpiry expiry;
  final Accounts accounts;
  final FillTotals fills;
  final Symbols symbols;
  final OpenOrders orders;
  final ClientSwitches clientSwitches;
  final Controls controls;

  RiskState(RiskTables tables) {
    settings = new RiskSettings(tables.settings());
    expiry = new OrderExpiry(settings);
    accounts = new Accounts(tables.accounts(), settings, expiry);
    fills = new FillTotals(tables.fillTotals(), settings);
    symbols = new Symbols(tables.symbols(), settings);
    orders = new OpenOrders(tables.orders(), accounts, fills, symbols, expiry, settings);
    clientSwitches = new ClientSwitches(tables.clientSwitches());
    controls = new Controls(tables.controls(), clientSwitches, accounts, settings);
  }
}

package dev.orderpipe.stages.risk;

import dev.orderpipe.io.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The metrics of the risk stage's state. Every limit has one for its use and one for its bound. */
final class RiskGauges {
  private record Gauge(AtomicLong metric, LongSupplier source) {}

  private final Metrics metrics;
  private final List<Gauge> gauges = new ArrayList<>();

  RiskGauges(Metrics metrics, RiskState state, RiskAlerts alerts) {
    this.metrics = metrics;
    RiskSettings settings = state.settings;
    addLimit("open_orders", state.orders::getCount, settings.maxOpenOrders::get);
    addLimit("accounts", state.accounts::getCount, settings.maxAccountRows::get);
    addLimit("controls", state.controls::getCount, settings::getMaxControls);
    addLimit("client_controls", state.clients::getCount, () -> Clients.MAX_COUNT);
    addLimit("fill_totals", settings.dayFillTotalCount::get, settings::getMaxFillTotals);
    addLimit("instruments", state.instruments::getCount, settings::getMaxInstruments);
    addLimit("positions", state.tables.positions()::size, settings::getMaxPositions);
    addLimit("replaces", state.replaces::getCount, settings::getMaxReplaces);
    addLimit("groups", state.groups::getCount, settings::getMaxGroups);
    addLimit("duplicate_windows", state.duplicates::getCount, settings::getMaxWindows);
    addGauge("risk_order_rows", state.tables.orders()::size);
    addGauge("risk_order_table_rows", state.orders::getRowCount);
    addGauge("risk_split_sweep_active", () -> Long.signum(settings.splitPhase.get()));
    addGauge("risk_listed_instruments", settings.listedCount::get);
    addGauge("risk_stale_prices", alerts::getStalePriceCount);
    addGauge("risk_accounts_over_limit", alerts::getExceededAccountCount);
    addGauge("risk_venue_confirmation", () -> state.controls.requiresConfirmation() ? 1 : 0);
    addGauge(
        "risk_kill_switches",
        () -> state.controls.getEngagedSwitchCount() + state.clients.getEngagedSwitchCount());
    addGauge("risk_firm_kill_switch", () -> state.controls.isFirmKilled() ? 1 : 0);
  }

  void publishValues() {
    for (int i = 0; i < gauges.size(); i++) {
      gauges.get(i).metric().setRelease(gauges.get(i).source().getAsLong());
    }
  }

  private void addLimit(String subject, LongSupplier use, LongSupplier bound) {
    addGauge("risk_" + subject, use);
    addGauge("risk_max_" + subject, bound);
  }

  private void addGauge(String name, LongSupplier source) {
    gauges.add(new Gauge(metrics.register(name), source));
  }
}

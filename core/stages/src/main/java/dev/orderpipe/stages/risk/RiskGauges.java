package dev.orderpipe.stages.risk;

import dev.orderpipe.io.Metrics;
import dev.orderpipe.stages.table.LongTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The metrics of the risk stage's state. Every limit has one for its use and one for its bound. */
final class RiskGauges {
  private record Gauge(AtomicLong metric, LongSupplier source) {}

  private final Metrics metrics;
  private final List<Gauge> gauges = new ArrayList<>();

  RiskGauges(Metrics metrics, RiskState state, LongTable orderTable) {
    this.metrics = metrics;
    RiskSettings settings = state.settings;
    addLimit("open_orders", state.orders::getCount, settings.maxOpenOrders::get);
    addLimit("accounts", state.accounts::getCount, settings.maxAccountRows::get);
    addLimit("controls", state.controls::getCount, settings.maxAccountRows::get);
    addLimit(
        "client_kill_switches", state.clientSwitches::getCount, () -> ClientSwitches.MAX_COUNT);
    addLimit("fill_totals", settings.dayFillTotalCount::get, state.fills::getCapacity);
    addLimit("long_symbols", state.symbols::getLongSymbolCount, state.symbols::getCapacity);
    addGauge("risk_order_rows", orderTable::size);
    addGauge("risk_order_table_rows", orderTable::getRowCount);
    addGauge("risk_kill_switches", state.controls::getEngagedSwitchCount);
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

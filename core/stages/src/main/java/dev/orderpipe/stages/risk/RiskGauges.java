package dev.orderpipe.stages.risk;

import dev.orderpipe.io.Metrics;
import java.util.concurrent.atomic.AtomicLong;

/** The metrics of the risk stage's state. */
final class RiskGauges {
  private final AtomicLong openOrders;
  private final AtomicLong orderRows;
  private final AtomicLong maxOpenOrders;
  private final AtomicLong killSwitches;
  private final AtomicLong firmKillSwitch;

  RiskGauges(Metrics metrics) {
    openOrders = metrics.register("risk_open_orders");
    orderRows = metrics.register("risk_order_rows");
    maxOpenOrders = metrics.register("risk_max_open_orders");
    killSwitches = metrics.register("risk_kill_switches");
    firmKillSwitch = metrics.register("risk_firm_kill_switch");
  }

  void publishValues(RiskTables tables) {
    openOrders.setRelease(tables.orders.getCount());
    orderRows.setRelease(tables.orders.getRowCount());
    maxOpenOrders.setRelease(tables.settings.getValue(RiskSettings.Column.MAX_OPEN_ORDERS));
    killSwitches.setRelease(tables.controls.getEngagedSwitchCount());
    firmKillSwitch.setRelease(tables.controls.isFirmKilled() ? 1 : 0);
  }
}

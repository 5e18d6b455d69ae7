package dev.orderpipe.monitor;

import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.node.status.SummaryMetrics;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A partition's trading state, from the gauges of the first serving replica of each stage.
 *
 * @param decisionCounts by reason, since that reply replica started
 */
record TradingView(
    boolean venueConfirmation,
    long listedInstruments,
    long openOrders,
    long positions,
    long stalePrices,
    long accountsOverLimit,
    Map<String, Long> decisionCounts) {
  /** Returns null unless a risk replica and a reply replica serve. */
  static @Nullable TradingView of(List<NodeSummary> nodes) {
    NodeReport risk = findServingReport(nodes, Role.RISK);
    NodeReport reply = findServingReport(nodes, Role.REPLY);
    if (risk == null || reply == null) {
      return null;
    }
    Map<String, Long> decisionCounts = new LinkedHashMap<>();
    for (Reason reason : Reason.values()) {
      long count = reply.getMetric(ReplyTraffic.getDecisionMetric(reason));
      if (count > 0) {
        decisionCounts.put(reason.toString(), count);
      }
    }
    return new TradingView(
        risk.getMetric("risk_venue_confirmation") != 0,
        risk.getMetric("risk_listed_instruments"),
        risk.getMetric(SummaryMetrics.OPEN_ORDERS),
        risk.getMetric("risk_positions"),
        risk.getMetric("risk_stale_prices"),
        risk.getMetric("risk_accounts_over_limit"),
        decisionCounts);
  }

  private static @Nullable NodeReport findServingReport(List<NodeSummary> nodes, Role role) {
    return nodes.stream()
        .filter(node -> node.node().id().role() == role && node.isServing())
        .findFirst()
        .map(NodeSummary::report)
        .orElse(null);
  }
}

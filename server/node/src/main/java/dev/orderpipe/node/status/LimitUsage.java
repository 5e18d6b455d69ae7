package dev.orderpipe.node.status;

import java.util.Locale;

/** How much of one of a partition's limits is used. {@code max} is positive. */
public record LimitUsage(Limit limit, long used, long max) {
  private static final int WARNING_PERCENT = 80;

  /** A limit, with the gauges through which one stage reports it. */
  public enum Limit {
    UNDATED_IDS("undated IDs", "order_undated_ids", "order_undated_id_capacity"),
    OPEN_ORDERS("open orders", SummaryMetrics.OPEN_ORDERS, SummaryMetrics.MAX_OPEN_ORDERS),
    ACCOUNTS("funded accounts", "risk_accounts", "risk_max_accounts"),
    CONTROLS("controls", "risk_controls", "risk_max_controls"),
    CLIENT_CONTROLS("clients with controls", "risk_client_controls", "risk_max_client_controls"),
    INSTRUMENTS("symbols", "risk_instruments", "risk_max_instruments"),
    POSITIONS("positions", "risk_positions", "risk_max_positions"),
    REPLACES("replaces of open orders", "risk_replaces", "risk_max_replaces"),
    GROUPS("groups", "risk_groups", "risk_max_groups"),
    FILL_TOTALS("fill totals of closed orders", "risk_fill_totals", "risk_max_fill_totals");

    private final String description;
    private final String usedMetric;
    private final String maxMetric;

    Limit(String description, String usedMetric, String maxMetric) {
      this.description = description;
      this.usedMetric = usedMetric;
      this.maxMetric = maxMetric;
    }

    public String getKey() {
      return name().toLowerCase(Locale.ROOT);
    }

    String getUsedMetric() {
      return usedMetric;
    }

    String getMaxMetric() {
      return maxMetric;
    }
  }

  public double getPercent() {
    return 100.0 * used / max;
  }

  boolean isNearLimit() {
    return getPercent() > WARNING_PERCENT;
  }

  /** Returns text such as "open orders 1,200 of 4,000 (30%)". */
  public String describeUsage() {
    return String.format(
        Locale.ROOT, "%s %,d of %,d (%d%%)", limit.description, used, max, (long) getPercent());
  }
}

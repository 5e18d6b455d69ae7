package dev.orderpipe.node.status;

import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.sequencer.site.SiteMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/**
 * A partition's site, as one sequencer reports it in its {@link SiteMetrics}.
 *
 * @param lagMillis the standby's lag, as this site measures it
 * @param maxLagMillis 0 without a limit
 */
public record SiteStatus(
    SiteRole role,
    long timelineId,
    Admission admission,
    boolean hasStandby,
    long lagMillis,
    long maxLagMillis,
    boolean isDiverged,
    boolean hasGap) {
  private static final long WARNING_LAG_MILLIS = 5000;

  static SiteStatus readMetrics(ToLongFunction<String> metrics) {
    return new SiteStatus(
        SiteRole.fromCode((int) metrics.applyAsLong(SiteMetrics.ROLE)),
        metrics.applyAsLong(SiteMetrics.TIMELINE_ID),
        Admission.fromCode((int) metrics.applyAsLong(SiteMetrics.ADMISSION)),
        metrics.applyAsLong(SiteMetrics.HAS_STANDBY) != 0,
        metrics.applyAsLong(SiteMetrics.LAG_MILLIS),
        metrics.applyAsLong(SiteMetrics.MAX_LAG_MILLIS),
        metrics.applyAsLong(SiteMetrics.DIVERGED) != 0,
        metrics.applyAsLong(SiteMetrics.HAS_GAP) != 0);
  }

  boolean exceedsLagLimit() {
    return role == SiteRole.PRIMARY && maxLagMillis > 0 && lagMillis > maxLagMillis;
  }

  /** Returns what the operator should know about this site's role. It may be empty. */
  String describeRole() {
    return switch (role) {
      case PRIMARY -> hasStandby ? "its standby is " + formatLag() + " behind" : "";
      case STANDBY -> formatLag() + " behind the primary";
      case SEALED -> "it is sealed, and waits for its standby to take over";
      case SUPERSEDED -> "the other site was promoted";
      case REMOVED -> "the primary has removed or replaced this standby";
    };
  }

  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    if (isDiverged) {
      warnings.add("this site's log or state differs from the other site's; create a new standby");
    } else if (hasGap) {
      warnings.add(
          "the primary no longer retains the entries that this site lacks; create a new standby");
    } else if (hasStandby
        && lagMillis > WARNING_LAG_MILLIS
        && (role == SiteRole.PRIMARY || role == SiteRole.STANDBY)) {
      warnings.add("a promotion would lose the decisions of up to " + formatLag());
    }
    if (admission != Admission.OPEN && !admission.blocksOrders()) {
      warnings.add("after the restore, new withdrawals are refused until 'orderpipe reconcile'");
    }
    return warnings;
  }

  private String formatLag() {
    return String.format(Locale.ROOT, "%.1f s", lagMillis / 1000.0);
  }
}

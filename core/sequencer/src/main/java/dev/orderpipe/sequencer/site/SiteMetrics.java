package dev.orderpipe.sequencer.site;

import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.SiteRole;
import java.util.List;

/** The names of the gauges with which a sequencer describes its site. */
public final class SiteMetrics {
  /** The code of its {@link SiteRole}. */
  public static final String ROLE = "site_role";

  public static final String TIMELINE_ID = "site_timeline_id";

  /** The code of the {@link Admission}. */
  public static final String ADMISSION = "site_admission";

  public static final String HAS_STANDBY = "site_has_standby";
  public static final String LAG_MILLIS = "site_standby_lag_milliseconds";

  /** The highest lag in the last one to two seconds, so that a scrape each second misses none. */
  public static final String PEAK_LAG_MILLIS = "site_standby_peak_lag_milliseconds";

  public static final String MAX_LAG_MILLIS = "site_standby_max_lag_milliseconds";

  /** 1 at a standby's leader whose log or digests differ from the primary's. */
  public static final String DIVERGED = "site_standby_diverged";

  /** 1 at a standby's leader whose next entry the primary no longer retains. */
  public static final String HAS_GAP = "site_standby_has_gap";

  public static final List<String> NAMES =
      List.of(
          ROLE,
          TIMELINE_ID,
          ADMISSION,
          HAS_STANDBY,
          LAG_MILLIS,
          PEAK_LAG_MILLIS,
          MAX_LAG_MILLIS,
          DIVERGED,
          HAS_GAP);

  private SiteMetrics() {}
}

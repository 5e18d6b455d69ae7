package dev.orderpipe.control.state;

import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.Timeline;

/** A control record that changes the {@link SiteMap}; see {@code control-entries.xml}. */
public sealed interface SiteRecord extends ControlRecord {
  record SiteRegistered(Site site) implements SiteRecord {}

  record StandbyRemoved() implements SiteRecord {}

  record StandbyLagLimit(int maxLagMillis) implements SiteRecord {}

  record SiteSealed(long sealedForId) implements SiteRecord {}

  record TimelineStarted(Timeline timeline, long siteId, boolean losesData, Admission admission)
      implements SiteRecord {}

  record AdmissionChanged(Admission admission) implements SiteRecord {}
}

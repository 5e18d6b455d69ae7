package dev.orderpipe.protocol.site;

import java.nio.ByteBuffer;

/**
 * The sites of one partition, as a function of a prefix of its log.
 *
 * @param version the sequence number of the record that last changed it, or 0
 * @param lastLoss the newest timeline that may lack decisions of its parent, or {@link
 *     Timeline#INITIAL}
 * @param primary the site of {@code timeline}; {@link Site#NONE} until a standby is created
 * @param maxLagMillis the standby's lag above which the primary refuses requests, or 0 for no limit
 * @param sealedForId {@link #NOT_SEALED}, {@link #SEALED_FOR_STANDBY}, or the ID of the timeline
 *     that superseded {@code timeline}
 */
public record SiteMap(
    long version,
    Timeline timeline,
    Timeline lastLoss,
    Site primary,
    Site standby,
    int maxLagMillis,
    long sealedForId,
    Admission admission) {
  public static final long NOT_SEALED = 0;
  public static final long SEALED_FOR_STANDBY = -1;
  public static final SiteMap INITIAL =
      new SiteMap(
          0,
          Timeline.INITIAL,
          Timeline.INITIAL,
          Site.NONE,
          Site.NONE,
          0,
          NOT_SEALED,
          Admission.OPEN);
  public static final int MAX_ENCODED_BYTES =
      2 * (Long.BYTES + Timeline.ENCODED_BYTES + Site.ENCODED_BYTES) + Integer.BYTES + 1;

  /** Versions of different timelines are not comparable, because a timeline may reuse them. */
  public boolean isNewerThan(SiteMap other) {
    return timeline.id() == other.timeline.id()
        ? version > other.version
        : timeline.id() > other.timeline.id();
  }

  public boolean isSealed() {
    return sealedForId != NOT_SEALED;
  }

  /**
   * Returns whether the site with {@code siteId} started {@code timeline}, even if that is sealed.
   */
  public boolean isPrimary(long siteId) {
    return !primary.exists() || primary.id() == siteId;
  }

  public SiteRole getRole(long siteId) {
    if (!isPrimary(siteId)) {
      return standby.exists() && standby.id() == siteId ? SiteRole.STANDBY : SiteRole.REMOVED;
    } else if (!isSealed()) {
      return SiteRole.PRIMARY;
    }
    return sealedForId == SEALED_FOR_STANDBY ? SiteRole.SEALED : SiteRole.SUPERSEDED;
  }

  /** Returns the standby for the primary's {@code siteId}, and the primary for any other. */
  public Site getOtherSite(long siteId) {
    return isPrimary(siteId) ? standby : primary;
  }

  public void writeTo(ByteBuffer output) {
    timeline.writeTo(output.putLong(version));
    lastLoss.writeTo(output);
    primary.writeTo(output);
    standby.writeTo(output);
    output.putInt(maxLagMillis).putLong(sealedForId).put(admission.getCode());
  }

  public static SiteMap readFrom(ByteBuffer input) {
    return new SiteMap(
        input.getLong(),
        Timeline.readFrom(input),
        Timeline.readFrom(input),
        Site.readFrom(input),
        Site.readFrom(input),
        input.getInt(),
        input.getLong(),
        Admission.fromCode(input.get()));
  }
}

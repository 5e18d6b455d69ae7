package dev.orderpipe.protocol.site;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The sites of one partition, as a function of a prefix of its log.
 *
 * @param version the sequence number of the record that last changed it, or 0
 * @param losses of {@code timeline} and its ancestors, the last {@link #MAX_LOSSES} that may lack
 *     decisions of their parents; oldest first
 * @param primary the site of {@code timeline}; {@link Site#NONE} until a standby is created
 * @param maxLagMillis the standby's lag above which the primary refuses requests, or 0 for no limit
 * @param sealedForId {@link #NOT_SEALED}, {@link #SEALED_FOR_STANDBY}, or the ID of the timeline
 *     that superseded {@code timeline}
 */
public record SiteMap(
    long version,
    Timeline timeline,
    List<Timeline> losses,
    Site primary,
    Site standby,
    int maxLagMillis,
    long sealedForId,
    Admission admission) {
  public static final int MAX_LOSSES = 12;
  public static final long NOT_SEALED = 0;
  public static final long SEALED_FOR_STANDBY = -1;
  public static final SiteMap INITIAL =
      new SiteMap(
          0, Timeline.INITIAL, List.of(), Site.NONE, Site.NONE, 0, NOT_SEALED, Admission.OPEN);
  public static final int MAX_ENCODED_BYTES =
      (1 + MAX_LOSSES) * Timeline.ENCODED_BYTES
          + 2 * (Long.BYTES + Site.ENCODED_BYTES)
          + Integer.BYTES
          + 2;

  public SiteMap {
    losses = List.copyOf(losses);
  }

  /**
   * Returns the ID of the newest timeline in {@code losses} that contains {@code sequence}, or 0.
   * With it, a sequence number is unique among all timelines.
   */
  public long findLossId(long sequence) {
    for (int index = losses.size() - 1; index >= 0; index--) {
      if (sequence > losses.get(index).forkSequence()) {
        return losses.get(index).id();
      }
    }
    return 0;
  }

  /**
   * Returns the timeline at whose fork this map's history and that of {@code other} part, if they
   * do.
   */
  public Optional<Timeline> findDivergence(SiteMap other) {
    long oldestKeptId = losses.size() < MAX_LOSSES ? 0 : losses.getFirst().id();
    return Stream.concat(
            losses.stream().filter(loss -> !other.losses.contains(loss)),
            other.losses.stream()
                .filter(loss -> loss.id() > oldestKeptId && !losses.contains(loss)))
        .min(Comparator.comparingLong(Timeline::forkSequence));
  }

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
    output.put((byte) losses.size());
    losses.forEach(loss -> loss.writeTo(output));
    primary.writeTo(output);
    standby.writeTo(output);
    output.putInt(maxLagMillis).putLong(sealedForId).put(admission.getCode());
  }

  public static SiteMap readFrom(ByteBuffer input) {
    return new SiteMap(
        input.getLong(),
        Timeline.readFrom(input),
        readLosses(input),
        Site.readFrom(input),
        Site.readFrom(input),
        input.getInt(),
        input.getLong(),
        Admission.fromCode(input.get()));
  }

  private static List<Timeline> readLosses(ByteBuffer input) {
    List<Timeline> losses = new ArrayList<>();
    for (int count = Objects.checkIndex(input.get(), MAX_LOSSES + 1); count > 0; count--) {
      losses.add(Timeline.readFrom(input));
    }
    return losses;
  }
}

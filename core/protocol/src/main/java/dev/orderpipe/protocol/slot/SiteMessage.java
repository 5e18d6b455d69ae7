package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.site.SiteRole;

/**
 * A message about the sites of a partition. It names the cluster instead of a site, so it can cross
 * between sites. Each may be lost, delayed or repeated.
 */
public sealed interface SiteMessage extends SlotMessage
    permits SplitMessage,
        SiteMessage.MapRequest,
        SiteMessage.MapUpdate,
        SiteMessage.Status,
        SiteMessage.Command {
  /** Client to sequencer, which answers with a {@link MapUpdate}. */
  record MapRequest() implements SiteMessage {}

  /**
   * The newest map that the sender knows. Some site has committed it.
   *
   * @param standbySequence a sequence number that the standby has committed in that timeline, or 0
   */
  record MapUpdate(SiteMap map, long standbySequence) implements SiteMessage {}

  /**
   * A sequencer's committed state. A leader sends it to the other site's sequencers, and any member
   * answers a {@link Command} with it.
   *
   * @param available whether every group of the site has a live majority
   * @param maxVersion the newest version that all 12 nodes respond with and support, or 0
   * @param lastTimestampMicros the log's timestamp of {@code lastSequence}
   * @param clockMicros the time that the sender would give a new batch
   * @param silenceMillis the time since the other site's last status of the same timeline
   * @param mapVersion that of the newest split in the log
   */
  record Status(
      long siteId,
      int replicaIndex,
      boolean leader,
      boolean available,
      int maxVersion,
      long lastSequence,
      long lastTimestampMicros,
      long clockMicros,
      long lagMillis,
      long silenceMillis,
      int mapVersion,
      SiteMap map)
      implements SiteMessage {
    public SiteRole getRole() {
      return map.getRole(siteId);
    }
  }

  /**
   * Operator to the sequencers of the site with {@code siteId}. Only a leader whose map has {@code
   * expectedVersion} executes it, so a copy has no second effect.
   *
   * @param standby the argument of {@link Action#ADD_STANDBY}
   * @param maxLagMillis the argument of {@link Action#LIMIT_LAG}
   */
  record Command(long siteId, long expectedVersion, Action action, Site standby, int maxLagMillis)
      implements SiteMessage {}

  /** What a {@link Command} requests. The position of a constant is its code. */
  enum Action {
    QUERY,
    ADD_STANDBY,
    REMOVE_STANDBY,
    LIMIT_LAG,
    SEAL,
    PROMOTE,
    ADMIT_OPERATORS,
    ADMIT_ALL
  }
}

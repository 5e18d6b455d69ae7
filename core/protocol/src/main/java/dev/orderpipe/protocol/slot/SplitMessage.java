package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Site;

/** A message about the splits of a partition; see journal/split.md. */
public sealed interface SplitMessage extends SiteMessage {
  /** Client to sequencer, which answers with a {@link SplitUpdate} if it knows that split. */
  record SplitRequest(int child) implements SplitMessage {}

  /** A committed split, and the first addresses of its child at the sender's site. */
  record SplitUpdate(Split split, Site childSite) implements SplitMessage {}

  /**
   * Operator to the sequencers of the site with {@code siteId}, which answer with a {@link
   * SplitStatus}. Only a leader with {@code expectedVersion} executes it.
   */
  record SplitCommand(long siteId, long expectedVersion, SplitAction action, SplitPlan plan)
      implements SplitMessage {}

  /**
   * A sequencer's committed state.
   *
   * @param version the sequence number of the last record about splits, or 0
   * @param mapVersion that of the newest split in its log
   * @param reserved the newest reservation, which only partition 0 logs
   * @param pending the split of this partition that is prepared, and neither committed nor
   *     cancelled
   * @param lastAttempt the highest attempt that this partition has prepared or cancelled
   * @param queriedAttempt that of the command's plan, which has {@code state}
   * @param followingSites bit {@code i} is set while the child at {@code pending.sites().get(i)}
   *     follows
   * @param supervisorPort that of the sender's site
   */
  record SplitStatus(
      long siteId,
      boolean leader,
      boolean deciding,
      long version,
      int mapVersion,
      SplitPlan reserved,
      SplitPlan pending,
      long lastAttempt,
      long queriedAttempt,
      AttemptState state,
      int followingSites,
      int supervisorPort)
      implements SplitMessage {}

  /**
   * The leader of a child that has not forked, to its parent's sequencers at every site. Those * of
   * its own site answer with a {@link ParentStatus}.
   *
   * @param available whether all 12 nodes of the child are live
   * @param maxVersion the newest version that all 12 nodes respond with and support, or 0
   * @param appliedIndex the last entry that a majority of each stage has applied
   */
  record ChildStatus(
      long siteId,
      long attempt,
      int child,
      boolean available,
      int maxVersion,
      long commitIndex,
      long appliedIndex)
      implements SplitMessage {}

  /** {@code parentSite} has the current addresses, and its leader is at {@code replicaIndex}. */
  record ParentStatus(Site parentSite, int replicaIndex, long lastSequence)
      implements SplitMessage {}

  /** What a {@link SplitCommand} requests. The position of a constant is its code. */
  enum SplitAction {
    QUERY,
    RESERVE,
    PREPARE,
    CANCEL
  }

  /** What a parent's log says about an attempt. The position of a constant is its code. */
  enum AttemptState {
    /** It may still be prepared. */
    UNKNOWN,
    PENDING,
    COMMITTED,
    CANCELLED
  }
}

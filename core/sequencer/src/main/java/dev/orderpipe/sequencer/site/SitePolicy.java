package dev.orderpipe.sequencer.site;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.policy.Policy;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.SiteRecord;
import dev.orderpipe.control.state.SiteRecord.AdmissionChanged;
import dev.orderpipe.control.state.SiteRecord.SiteRegistered;
import dev.orderpipe.control.state.SiteRecord.SiteSealed;
import dev.orderpipe.control.state.SiteRecord.StandbyLagLimit;
import dev.orderpipe.control.state.SiteRecord.StandbyRemoved;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.slot.SiteMessage.Command;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.protocol.slot.SlotTable;
import org.jspecify.annotations.Nullable;

/**
 * Logs the primary's changes of the {@link SiteMap}, and its splits. It precedes all other
 * policies.
 */
public final class SitePolicy implements Policy {
  /** The lag adds to the delay of the requests that arrive during a switchover. */
  public static final long MAX_SWITCHOVER_LAG_MILLIS = 500;

  private final SiteAgent agent;
  private final SplitPolicy splits;
  private SlotTable registeredTable = SlotTable.INITIAL;
  private long stableIndex;

  /** Follows the last {@code CheckpointStable}, at which a standby can wait for its snapshots. */
  private long stableSequence;

  public SitePolicy(SiteAgent agent) {
    this.agent = agent;
    splits = new SplitPolicy(agent.getSplits());
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    SiteMap map = state.getSites().getMap();
    if (agent.getNewestTimelineId() > map.timeline().id()) {
      return new SiteSealed(agent.getNewestTimelineId());
    }
    if (health.getEpoch() > state.getEpoch()) {
      return new ControlRecord.EpochAdopted(health.getEpoch());
    }
    if (map.primary().exists() && state.getSlotTable().isNewerThan(registeredTable)) {
      Site local = agent.getLocalSite();
      if (!local.equals(map.primary())) {
        return new SiteRegistered(local);
      }
      boolean hasAddresses =
          state.getSlotTable().assignments().stream()
              .allMatch(
                  replicaIndex ->
                      replicaIndex
                          .address()
                          .equals(local.nodeAddresses().get(replicaIndex.node().index())));
      registeredTable = hasAddresses ? state.getSlotTable() : registeredTable;
    }
    if (state.getCheckpoints().getStable().index() != stableIndex) {
      stableIndex = state.getCheckpoints().getStable().index();
      stableSequence = state.getLastSequence();
    }
    Command command = agent.pollCommand(map);
    SiteRecord record =
        command == null || !state.acceptsSessions() ? null : executeCommand(command, state);
    return record == null ? splits.selectRecord(state, health, nowNs) : record;
  }

  private @Nullable SiteRecord executeCommand(Command command, SequencerState state) {
    SiteMap map = state.getSites().getMap();
    return switch (command.action()) {
      // The pending child would have no nodes at the new site.
      case ADD_STANDBY ->
          state.getSplits().getPendingPlan().exists()
              ? null
              : selectRegistration(command.standby(), map);
      case REMOVE_STANDBY -> map.standby().exists() ? new StandbyRemoved() : null;
      case LIMIT_LAG ->
          map.standby().exists() && command.maxLagMillis() >= 0
              ? new StandbyLagLimit(command.maxLagMillis())
              : null;
      case SEAL ->
          isStandbyReady(map, state.getLastSequence())
              ? new SiteSealed(SiteMap.SEALED_FOR_STANDBY)
              : null;
      case ADMIT_OPERATORS ->
          map.admission().blocksOperators()
              ? new AdmissionChanged(map.admission().admitOperators())
              : null;
      case ADMIT_ALL ->
          map.admission() == Admission.OPEN ? null : new AdmissionChanged(Admission.OPEN);
      case QUERY, PROMOTE -> null;
    };
  }

  /** The operator repeats the command after the registration of the primary. */
  private @Nullable SiteRecord selectRegistration(Site standby, SiteMap map) {
    if (!standby.exists() || standby.id() == agent.getSiteId()) {
      return null;
    }
    return new SiteRegistered(map.primary().exists() ? standby : agent.getLocalSite());
  }

  /**
   * A standby is ahead only if this site has lost entries, and then it could never copy the seal.
   */
  private boolean isStandbyReady(SiteMap map, long lastSequence) {
    Status standby = agent.findRecentStatus();
    return standby != null
        && standby.available()
        && standby.map().equals(map)
        && standby.lastSequence() >= stableSequence
        && standby.lastSequence() <= lastSequence
        && agent.getLagMillis() <= MAX_SWITCHOVER_LAG_MILLIS;
  }
}

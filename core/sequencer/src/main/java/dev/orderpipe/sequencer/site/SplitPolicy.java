package dev.orderpipe.sequencer.site;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.policy.Policy;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.SplitRecord;
import dev.orderpipe.control.state.SplitRecord.SplitCancelled;
import dev.orderpipe.control.state.SplitRecord.SplitCommitted;
import dev.orderpipe.control.state.SplitRecord.SplitPrepared;
import dev.orderpipe.control.state.SplitRecord.SplitReserved;
import dev.orderpipe.control.state.SplitState;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.slot.SplitMessage.AttemptState;
import dev.orderpipe.protocol.slot.SplitMessage.SplitCommand;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Logs the steps of a split. Its commit needs no command. */
final class SplitPolicy implements Policy {
  private final SplitAgent agent;
  private long checkpointedAttempt;
  private long stableIndex = -1;

  /** Follows the last {@code CheckpointStable}, at which a child can wait for its snapshots. */
  private long stableEntryIndex;

  SplitPolicy(SplitAgent agent) {
    this.agent = agent;
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    if (state.getCheckpoints().getStable().index() != stableIndex) {
      stableIndex = state.getCheckpoints().getStable().index();
      stableEntryIndex = agent.getLastIndex();
    }
    SplitState splits = state.getSplits();
    SplitCommand command = agent.pollCommand(splits.getVersion());
    PartitionSettings settings = state.getSettings();
    if (settings == null || !state.acceptsSessions()) {
      return null;
    }
    SplitRecord record = command == null ? null : executeCommand(command, state, settings);
    SplitPlan plan = splits.getPendingPlan();
    if (record != null || !plan.exists()) {
      return record;
    } else if (plan.attempt() != checkpointedAttempt) {
      // The child starts from a checkpoint that follows the plan.
      boolean canIssue = state.getCheckpoints().getNewestIndex() == stableIndex;
      checkpointedAttempt = canIssue ? plan.attempt() : checkpointedAttempt;
      return canIssue ? new ControlRecord.Checkpoint() : null;
    }
    HashRange range = splits.getRange(settings);
    OptionalLong boundaryHash = agent.selectBoundaryIfReady(plan, range, stableEntryIndex);
    int mapVersion = plan.child() + 1 - settings.partitionCount();
    return boundaryHash.isEmpty()
        ? null
        : new SplitCommitted(
            new SplitCommit(
                plan, mapVersion, range, boundaryHash.getAsLong(), /* isChild= */ false));
  }

  private @Nullable SplitRecord executeCommand(
      SplitCommand command, SequencerState state, PartitionSettings settings) {
    SplitState splits = state.getSplits();
    SplitPlan plan = command.plan();
    AttemptState attempt = splits.getAttemptState(plan.attempt());
    return switch (command.action()) {
      case RESERVE ->
          settings.partition() == 0 && plan.attempt() > splits.getReservedPlan().attempt()
              ? new SplitReserved(plan)
              : null;
      case PREPARE ->
          attempt == AttemptState.UNKNOWN && canPrepare(plan, state, settings)
              ? new SplitPrepared(plan)
              : null;
      case CANCEL ->
          attempt == AttemptState.UNKNOWN || attempt == AttemptState.PENDING
              ? new SplitCancelled(plan.attempt())
              : null;
      case QUERY -> null;
    };
  }

  private boolean canPrepare(SplitPlan plan, SequencerState state, PartitionSettings settings) {
    SplitState splits = state.getSplits();
    HashRange range = splits.getRange(settings);
    return !splits.getPendingPlan().exists()
        && plan.parent() == settings.partition()
        && plan.child() >= settings.partitionCount() + splits.getMapVersion()
        && plan.child() < PartitionMap.MAX_PARTITION_COUNT
        && range.firstHash() != range.lastHash()
        && agent.listSiteIds(state.getSites().getMap()).stream()
            .allMatch(siteId -> plan.findSite(siteId).exists());
  }
}

package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.workload.model.AccountSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Compares the accounts' states after a history with the model. A state is deferred while an end of
 * day may lie between the history and its query, because the answers arrive in any order.
 */
public final class FinalStateAudit {
  private record FinalState(int account, long sequence, AccountSnapshot snapshot) {}

  private final List<FinalState> deferredStates = new ArrayList<>();
  private final ModelChecker model;
  private final List<ControlLog> controls;

  /** By partition: the highest sequence number of a query. */
  private final long[] lastSequences = new long[PartitionMap.MAX_PARTITION_COUNT];

  private int sweepSize = 1024;

  FinalStateAudit(ModelChecker model, List<ControlLog> controls) {
    this.model = model;
    this.controls = controls;
  }

  /** Takes the answer, given at {@code sequence}, to an account query. */
  public void checkAccount(int account, long sequence, AccountSnapshot snapshot) {
    int partition = model.getPartitionIndex(account, sequence);
    lastSequences[partition] = Math.max(lastSequences[partition], sequence);
    deferredStates.add(new FinalState(account, sequence, snapshot));
    if (deferredStates.size() >= sweepSize) {
      deferredStates.removeIf(this::tryCheckState);
      sweepSize = Math.max(sweepSize, 2 * deferredStates.size());
    }
  }

  /** Checks the deferred states, or returns false if a control log is not yet known that far. */
  public boolean tryFinishAudit() {
    for (Split split : model.getMap().getSplits()) {
      lastSequences[split.parent()] = Math.max(lastSequences[split.parent()], split.forkSequence());
    }
    for (int partition = 0; partition < model.getMap().getPartitionCount(); partition++) {
      if (controls.get(partition).getKnownSequence() < lastSequences[partition]) {
        return false;
      }
    }
    deferredStates.sort(Comparator.comparingLong(FinalState::sequence));
    deferredStates.forEach(this::checkState);
    deferredStates.clear();
    return true;
  }

  private boolean tryCheckState(FinalState state) {
    boolean isCurrent = model.isCurrentAt(state.account, state.sequence);
    if (isCurrent) {
      checkState(state);
    }
    return isCurrent;
  }

  private void checkState(FinalState state) {
    model.checkFinalState(state.account, state.sequence, state.snapshot);
  }
}

package dev.orderpipe.sequencer.site;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordEncoder;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.control.state.SplitRecord.SplitCommitted;
import dev.orderpipe.control.state.SplitRecord.SplitPrepared;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Commits {@code plan} in a scratch state. The first call of that code links its lambdas and record
 * methods, which would otherwise delay every request at the real commit.
 */
record SplitWarmUp(SplitPlan plan) implements Worker.Job {
  @Override
  public void run() {
    SequencerState state = new SequencerState();
    BatchWriter batch = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
    long boundaryHash = new LoadSampler(/* seed= */ 0).selectBoundary(HashRange.ALL);
    for (ControlRecord record :
        List.of(
            new SplitPrepared(plan),
            new SplitCommitted(
                new SplitCommit(plan, 1, HashRange.ALL, boundaryHash, /* isChild= */ false)))) {
      long index = state.getLastSequence() + 1;
      batch.beginBatch(state.getActiveVersion(), index, /* timestampMicros= */ 0);
      batch.beginRun(Sessions.SEQUENCER, index - 1, index - 1);
      ControlRecordEncoder.appendRecord(record, batch);
      state.applyBatch(index, /* digest= */ 0, batch.getBuffer(), 0, batch.getLength());
    }
    state
        .getSplits()
        .findFork(plan.child())
        .ifPresent(fork -> fork.plan().findSite(plan.sites().getFirst().siteId()));
  }

  @Override
  public void complete(@Nullable IOException failure) {}
}

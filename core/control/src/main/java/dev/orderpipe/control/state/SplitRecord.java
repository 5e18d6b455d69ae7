package dev.orderpipe.control.state;

import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.partition.SplitPlan;

/** A control record that changes the {@link SplitState}; see {@code control-entries.xml}. */
public sealed interface SplitRecord extends ControlRecord {
  record SplitReserved(SplitPlan plan) implements SplitRecord {}

  record SplitPrepared(SplitPlan plan) implements SplitRecord {}

  record SplitCancelled(long attempt) implements SplitRecord {}

  record SplitCommitted(SplitCommit commit) implements SplitRecord {}
}

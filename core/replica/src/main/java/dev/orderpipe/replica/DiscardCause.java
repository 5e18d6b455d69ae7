package dev.orderpipe.replica;

import java.util.Locale;

/** Why a replica abandons its state and recovers from the stable checkpoint. */
enum DiscardCause {
  REWIND("the sequencers opened a new epoch"),
  DIVERGED("its digest differs from the majority's"),
  OUTVOTED_INPUT("two upstream replicas contradict the batches that it consumed"),
  FELL_OFF_RING("no upstream replica holds its next batch"),
  CORRUPT_STATE("its state or its copy of the stable checkpoint is corrupt"),
  INSUFFICIENT_MEMORY("its tables have outgrown their share of the memory"),
  DISK_FAILURE("a read or write has failed, so its disk is full or faulty");

  private final String description;

  DiscardCause(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }

  String getMetricName() {
    return "replica_discards_" + name().toLowerCase(Locale.ROOT) + "_total";
  }
}

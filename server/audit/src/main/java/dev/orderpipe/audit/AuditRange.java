package dev.orderpipe.audit;

import dev.orderpipe.supervisor.support.CommandException;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * The part of a partition's history that an audit is asked for. Without a start, that is everything
 * retained, which must include the current and the previous trading day.
 */
public record AuditRange(
    OptionalLong fromSequence, OptionalLong toSequence, OptionalInt tradingDay) {
  public static final AuditRange DEFAULT =
      new AuditRange(OptionalLong.empty(), OptionalLong.empty(), OptionalInt.empty());

  /** Throws {@link CommandException} if sequence numbers would apply to several partitions. */
  public void checkPartitionCount(int partitionCount) {
    if (partitionCount > 1 && (fromSequence.isPresent() || toSequence.isPresent())) {
      throw CommandException.forBadInput(
          "each partition has its own sequence numbers, so --from and --to need --partition");
    }
  }

  boolean hasStart() {
    return fromSequence.isPresent() || tradingDay.isPresent();
  }

  long getFirstSequence() {
    return fromSequence.orElse(1);
  }

  long getLastSequence() {
    return toSequence.orElse(Long.MAX_VALUE);
  }
}

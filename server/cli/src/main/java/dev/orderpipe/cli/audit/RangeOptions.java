package dev.orderpipe.cli.audit;

import dev.orderpipe.audit.AuditRange;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.protocol.config.ClusterConfig;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select partitions and sequence numbers. */
final class RangeOptions {
  @Option(
      names = "--partition",
      paramLabel = "N",
      description = "Only this partition, counted from 0.")
  private @Nullable Integer partition;

  @Option(
      names = "--from",
      paramLabel = "SEQUENCE",
      description = "The first sequence number. Default: the oldest that is retained.")
  private @Nullable Long fromSequence;

  @Option(names = "--to", paramLabel = "SEQUENCE", description = "The last sequence number.")
  private @Nullable Long toSequence;

  @Nullable Integer getPartition(ClusterConfig config) {
    if (partition != null) {
      OptionRanges.checkRange("--partition", partition, 0, config.getPartitionCount() - 1);
    }
    return partition;
  }

  AuditRange createRange(OptionalInt tradingDay) {
    OptionalLong from = toSequence("--from", fromSequence, 1);
    return new AuditRange(from, toSequence("--to", toSequence, from.orElse(1)), tradingDay);
  }

  private static OptionalLong toSequence(String option, @Nullable Long value, long min) {
    if (value == null) {
      return OptionalLong.empty();
    }
    OptionRanges.checkRange(option, value, min, Long.MAX_VALUE);
    return OptionalLong.of(value);
  }
}

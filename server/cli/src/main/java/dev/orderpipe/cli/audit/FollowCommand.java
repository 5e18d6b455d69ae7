package dev.orderpipe.cli.audit;

import dev.orderpipe.audit.AuditRange;
import dev.orderpipe.audit.ExportFormat;
import dev.orderpipe.audit.Exports;
import dev.orderpipe.audit.FeedPrinter;
import dev.orderpipe.audit.RowWriter;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.subscriber.FeedAccess;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code follow} command. */
@Command(
    name = "follow",
    description =
        "Print requests with their confirmed decisions as JSON Lines. Without --to, continue with"
            + " new ones as they are decided.",
    sortOptions = false)
public final class FollowCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;
  @Mixin private RangeOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FeedAccess access = FeedAccess.read(directory.getDirectory().path());
    Integer partition = options.getPartition(access.config());
    List<Integer> partitions =
        partition == null
            ? IntStream.range(0, access.config().getPartitionCount()).boxed().toList()
            : List.of(partition);
    AuditRange range = options.createRange(OptionalInt.empty());
    range.checkPartitionCount(partitions.size());
    try (RowWriter rows = ExportFormat.JSONL.createWriter(Exports.openOutput(null))) {
      new FeedPrinter(access, range, rows, spec.commandLine().getErr()).printEvents(partitions);
    }
    return 0;
  }
}

package dev.orderpipe.cli.audit;

import dev.orderpipe.audit.AuditRange;
import dev.orderpipe.audit.Exports;
import dev.orderpipe.audit.FeedPrinter;
import dev.orderpipe.audit.JsonRowWriter;
import dev.orderpipe.audit.RowWriter;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.subscriber.FeedAccess;
import dev.orderpipe.subscriber.FeedPosition;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

  @Option(names = "--positions", description = "Add the field position to each row, for --after.")
  private boolean includesPositions;

  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description =
          "Resume one partition, and those split from it, after the row with this position. Unlike"
              + " --from, it fails if a data loss or a restore has removed that row.")
  private @Nullable String startText;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FeedAccess access = FeedAccess.read(directory.getDirectory().path());
    AuditRange range = options.createRange(OptionalInt.empty());
    Integer partition = options.getPartition(access.config());
    FeedPosition start = null;
    boolean followsSplits = partition == null && range.toSequence().isEmpty();
    if (startText != null) {
      if (partition != null || range.fromSequence().isPresent()) {
        throw CommandException.forBadInput("--after cannot be combined with --partition or --from");
      }
      start = parsePosition(access, startText);
      partition = start.partition();
    }
    List<Integer> partitions =
        partition == null
            ? IntStream.range(0, access.config().getPartitionMap().getInitialCount())
                .boxed()
                .toList()
            : List.of(partition);
    range.checkPartitionCount(
        partition == null
            ? access.config().getPartitionCount()
            : 1 + (start == null ? 0 : start.others().size()));
    try (RowWriter rows = new JsonRowWriter(Exports.openOutput(null), includesPositions)) {
      new FeedPrinter(access, range, start, followsSplits, rows, spec.commandLine().getErr())
          .printEvents(partitions);
    }
    return 0;
  }

  private static FeedPosition parsePosition(FeedAccess access, String text) {
    try {
      FeedPosition position = FeedPosition.parse(text);
      access.checkPosition(position);
      return position;
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
  }
}

package dev.orderpipe.cli.audit;

import dev.orderpipe.audit.Audit;
import dev.orderpipe.audit.AuditQuery;
import dev.orderpipe.audit.AuditRange;
import dev.orderpipe.audit.ExportFormat;
import dev.orderpipe.audit.Exports;
import dev.orderpipe.audit.RowWriter;
import dev.orderpipe.cli.support.AccountConverter;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code audit} command. */
@Command(
    name = "audit",
    description =
        "Verify this machine's audit record, and export requests with their decisions. Fails unless"
            + " it can prove that it has covered all that is asked for: by default the current and"
            + " the previous day.",
    sortOptions = false)
public final class AuditCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--account",
      paramLabel = "ACCOUNT",
      converter = AccountConverter.class,
      description = "Export only this account's rows.")
  private @Nullable Long account;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Export only requests with this ID, and the cancels and fills that name it.")
  private @Nullable String id;

  @Option(
      names = "--trading-day",
      paramLabel = "DATE",
      description =
          "Export only what was decided while this date, such as 20270110, was current. A release"
              + " before 0.4.0 numbered its days from 1.")
  private @Nullable Integer tradingDay;

  @Mixin private RangeOptions range;

  @Option(
      names = "--format",
      paramLabel = "NAME",
      defaultValue = "csv",
      description = "csv (the default) or jsonl.")
  private ExportFormat format;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description =
          "Write to this file, which only its owner can read, instead of standard output.")
  private @Nullable Path outputFile;

  @Option(
      names = "--sequencer",
      paramLabel = "NAME",
      description = "Read only this node's files. By default those of all local sequencers.")
  private @Nullable String sequencerName;

  @Option(
      names = "--include-unproved",
      description =
          "Also export the rows before a gap, which may be of a lost history. Fails if there are"
              + " any.")
  private boolean includeUnproved;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory()).withCurrentSplits();
    Audit audit =
        new Audit(
            cluster,
            new AuditQuery(
                createRange(),
                range.getPartition(cluster.config()),
                account,
                id,
                sequencerName,
                includeUnproved));
    try (RowWriter rows = format.createWriter(Exports.openOutput(outputFile))) {
      audit.writeRows(rows, spec.commandLine().getErr());
    }
    return 0;
  }

  private AuditRange createRange() {
    if (tradingDay == null) {
      return range.createRange(OptionalInt.empty());
    }
    OptionRanges.checkPositive("--trading-day", tradingDay);
    return range.createRange(OptionalInt.of(tradingDay));
  }
}

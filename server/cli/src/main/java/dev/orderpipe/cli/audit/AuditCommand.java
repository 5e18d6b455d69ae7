package dev.orderpipe.cli.audit;

import dev.orderpipe.audit.AuditColumn;
import dev.orderpipe.audit.AuditRow;
import dev.orderpipe.audit.ExportFormat;
import dev.orderpipe.audit.LocalFiles;
import dev.orderpipe.audit.PartitionAudit;
import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.ScratchAccounts;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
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
        "Replay and verify this machine's copy of the log, and export requests with their"
            + " decisions.",
    sortOptions = false)
public final class AuditCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--account",
      paramLabel = "NUMBER",
      description = "Export only this account's rows.")
  private @Nullable Long account;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Export only requests with this ID, and cancels that name it.")
  private @Nullable String id;

  @Option(
      names = "--format",
      paramLabel = "NAME",
      defaultValue = "csv",
      description = "csv (the default) or jsonl.")
  private ExportFormat format;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Write to this file instead of standard output.")
  private @Nullable Path outputFile;

  @Option(
      names = "--sequencer",
      paramLabel = "NAME",
      description =
          "Read only this node's log. By default each partition's most recently written one.")
  private @Nullable String sequencerName;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory());
    PrintWriter report = spec.commandLine().getErr();
    List<NodeConfig> sequencers =
        sequencerName == null
            ? selectSequencers(cluster, report)
            : List.of(findNamedSequencer(cluster));
    AuditRow row = new AuditRow();
    try (Writer output =
        outputFile == null
            ? new BufferedWriter(spec.commandLine().getOut())
            : Files.newBufferedWriter(outputFile)) {
      output.write(format.formatHeader());
      for (NodeConfig sequencer : sequencers) {
        new PartitionAudit(new LocalFiles(cluster, sequencer.partition()), sequencer, report)
            .execute(
                (request, reply) -> {
                  if (row.decodeRecord(sequencer.partition(), request, reply)
                      && isSelected(row.getValues())) {
                    output.write(format.formatRow(row.getValues()));
                  }
                });
      }
    }
    if (System.out.checkError()) {
      throw CommandException.forFailure(
          "the export is incomplete: cannot write to standard output");
    }
    return 0;
  }

  private boolean isSelected(Map<AuditColumn, Object> values) {
    Object rowAccount = values.get(AuditColumn.ACCOUNT);
    return !(rowAccount instanceof Long number && ScratchAccounts.contains(number))
        && (account == null || account.equals(rowAccount))
        && (id == null
            || id.equals(values.get(AuditColumn.ID))
            || id.equals(values.get(AuditColumn.ORDER_ID)));
  }

  private List<NodeConfig> selectSequencers(Cluster cluster, PrintWriter report)
      throws IOException {
    int partitionCount = cluster.config().getPartitionCount();
    List<NodeConfig> sequencers = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      if (account == null || Partitions.getPartition(account, partitionCount) == partition) {
        Optional<NodeConfig> sequencer = new LocalFiles(cluster, partition).findNewestSequencer();
        sequencer.ifPresent(sequencers::add);
        if (sequencer.isEmpty()) {
          report.println("warning: this machine has no log of partition " + partition);
        }
      }
    }
    if (sequencers.isEmpty()) {
      throw CommandException.forFailure(
          "there is no log to audit in " + cluster.directory().path());
    }
    return sequencers;
  }

  private NodeConfig findNamedSequencer(Cluster cluster) {
    return IntStream.range(0, cluster.config().getPartitionCount())
        .mapToObj(partition -> new LocalFiles(cluster, partition).getNodes(Role.SEQUENCER))
        .flatMap(List::stream)
        .filter(
            node -> node.name().equals(sequencerName) || node.getFileName().equals(sequencerName))
        .findFirst()
        .orElseThrow(
            () ->
                CommandException.forBadInput(
                    "the cluster has no sequencer named " + sequencerName));
  }
}

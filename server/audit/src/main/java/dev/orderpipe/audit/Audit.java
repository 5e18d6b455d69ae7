package dev.orderpipe.audit;

import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.subscriber.FeedHandler;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Exports requests with their decisions from the files on this machine. */
public final class Audit {
  private final List<LocalFiles> partitions = new ArrayList<>();
  private final Cluster cluster;
  private final AuditQuery query;

  /** Throws {@link CommandException} if {@code query} is invalid or selects no local file. */
  public Audit(Cluster cluster, AuditQuery query) throws IOException {
    this.cluster = cluster;
    this.query = query;
    int partitionCount = cluster.config().getPartitionCount();
    boolean hasFiles = false;
    for (int partition = 0; partition < partitionCount; partition++) {
      LocalFiles files = LocalFiles.of(cluster, partition, query::includesSequencer);
      if (query.includesPartition(partition, cluster.config().getPartitionMap())
          && !files.sequencers().isEmpty()) {
        partitions.add(files);
        hasFiles |= !files.isEmpty();
      }
    }
    if (partitions.isEmpty()) {
      throw CommandException.forBadInput(
          query.sequencerName() == null
              ? "the account does not belong to the partition"
              : "the selected partitions have no sequencer named " + query.sequencerName());
    }
    query.range().checkPartitionCount(partitions.size());
    if (!hasFiles) {
      throw CommandException.forFailure(
          "there is no log to audit in " + cluster.directory().path());
    }
  }

  /** Writes all rows that it finds, and then fails unless they are proved to be all. */
  public void writeRows(RowWriter output, PrintWriter report) throws IOException {
    List<String> shortfalls = new ArrayList<>();
    FeedHandler filter =
        event -> {
          if (query.includesEvent(event)) {
            output.writeRow(event);
          }
        };
    List<NodeSummary> nodes =
        LiveEnd.queryNodes(cluster, partitions.stream().map(LocalFiles::partition).toList());
    for (LocalFiles files : partitions) {
      Optional<String> shortfall =
          files.isEmpty()
              ? Optional.of("this machine has no sequencer of it")
              : new PartitionAudit(files, query, report)
                  .exportEvents(
                      LiveEnd.awaitRecorded(files, nodes), query.createRecordFilter(), filter);
      shortfall.ifPresent(text -> shortfalls.add("partition " + files.partition() + ": " + text));
    }
    if (!shortfalls.isEmpty()) {
      throw CommandException.forFailure(
          "the export is incomplete ("
              + String.join("; ", shortfalls)
              + "). Run it on another sequencer's machine or while the cluster runs, or ask for"
              + " less with --partition, --trading-day, --from or --to");
    }
  }
}

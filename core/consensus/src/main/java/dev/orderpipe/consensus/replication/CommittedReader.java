package dev.orderpipe.consensus.replication;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.transfer.Transfer;
import dev.orderpipe.consensus.transfer.TransferRequest;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads committed entries in the background: from the local disk, or else from a peer. */
public final class CommittedReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommittedReader.class);

  private final BulkMessage buffer = new BulkMessage();
  private final MemberContext context;
  private final Worker worker;
  private long failedIndex;

  public CommittedReader(MemberContext context, String workerName) {
    this.context = context;
    worker = context.environment().createWorker(workerName, Environment.Priority.LATENCY_CRITICAL);
  }

  /**
   * One of the two callbacks runs later on the polling thread. The result is valid until the next
   * read.
   */
  public void startRead(long firstIndex, Consumer<Transfer> onSuccess, Runnable onFailure) {
    long maxIndex = context.getLog().getCommitIndex();
    List<MemberStatus> peers = context.members().listResponsivePeers();
    worker.submit(
        () -> readEntries(firstIndex, maxIndex, peers),
        onSuccess,
        failure -> {
          if (firstIndex != failedIndex) {
            failedIndex = firstIndex;
            LOG.warn("No reachable member can supply entry {}: {}", firstIndex, failure.toString());
          }
          context.countEvent("log_read_failures_total");
          onFailure.run();
        });
  }

  @Override
  public void close() {
    worker.close();
  }

  private Transfer readEntries(long firstIndex, long maxIndex, List<MemberStatus> peers)
      throws IOException {
    try {
      buffer.clear();
      context.store().getReader().readEntries(firstIndex, maxIndex, buffer);
      return Transfer.Entries.wrap(buffer);
    } catch (IOException localFailure) {
      Transfer result = null;
      for (MemberStatus peer : peers) {
        try {
          context.countEvent("log_peer_reads_total");
          result =
              context
                  .transferClient()
                  .fetchCommitted(
                      peer.getReplicaIndex(), new TransferRequest(firstIndex, maxIndex), buffer);
          // A peer that has skipped to a resume point has a later base than the other one.
          if (result instanceof Transfer.Entries) {
            break;
          }
        } catch (IOException peerFailure) {
          localFailure.addSuppressed(peerFailure);
        }
      }
      if (result == null) {
        throw localFailure;
      }
      return result;
    }
  }
}

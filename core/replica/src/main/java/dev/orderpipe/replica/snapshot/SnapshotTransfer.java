package dev.orderpipe.replica.snapshot;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.BulkTransport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one {@link SnapshotDownload} at a time, and counts the results. */
public final class SnapshotTransfer implements Agent {
  /** One stream receives while the other writes, or waits for a round trip. */
  private static final int STREAMS_PER_DONOR = 2;

  private final SnapshotStore store;
  private final Worker worker;
  private final BulkTransport transport;
  private final RecoveryThrottle throttle;
  private final Environment environment;
  private final AtomicLong fetchedBytes;
  private final AtomicLong completedTransfers;
  private final AtomicLong failedTransfers;
  private @Nullable SnapshotDownload download;

  public SnapshotTransfer(
      SnapshotStore store,
      Worker worker,
      BulkTransport transport,
      RecoveryThrottle throttle,
      Environment environment) {
    this.store = store;
    this.worker = worker;
    this.transport = transport;
    this.throttle = throttle;
    this.environment = environment;
    Metrics metrics = environment.getMetrics();
    fetchedBytes = metrics.register("replica_snapshot_fetched_bytes_total");
    completedTransfers = metrics.register("replica_snapshot_transfers_total");
    failedTransfers = metrics.register("replica_snapshot_failed_transfers_total");
  }

  /** Copies {@code checkpoint} to the store. One of the callbacks follows. */
  public void fetchSnapshot(
      CheckpointId checkpoint,
      TransferSource source,
      Retention retention,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    startDownload(
        checkpoint,
        source,
        retention,
        () -> {
          completedTransfers.incrementAndGet();
          onSuccess.run();
        },
        failure -> {
          failedTransfers.incrementAndGet();
          onFailure.accept(failure);
        });
  }

  /** Copies files of {@code checkpoint} that the next one will share, and ignores a failure. */
  public void prefetchSnapshot(
      CheckpointId checkpoint, TransferSource source, Retention retention) {
    startDownload(checkpoint, source, retention, () -> {}, _ -> {});
  }

  /** Lets the running prefetch start no further file. */
  public void stopPrefetch() {
    Objects.requireNonNull(download).requestStop();
  }

  public boolean isRunning() {
    return download != null;
  }

  /** Returns whether a transfer is running and has completed a file. */
  public boolean isProgressing() {
    return download != null && download.hasCopiedFile();
  }

  @Override
  public int doWork(long nowNs) {
    return download == null ? 0 : download.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return download == null ? Long.MAX_VALUE : download.getNextDeadlineNs();
  }

  private Manifest readManifest(CheckpointId checkpoint, @Nullable NodeId donor)
      throws IOException {
    return donor == null
        ? store.readManifest(checkpoint)
        : new SnapshotClient(transport, donor).fetchManifest(checkpoint);
  }

  private List<DonorStream> createStreams(List<NodeId> donors) {
    List<DonorStream> streams = new ArrayList<>();
    for (int i = 0; i < STREAMS_PER_DONOR * donors.size(); i++) {
      streams.add(
          new DonorStream(
              new SnapshotClient(transport, donors.get(i % donors.size())),
              environment.createWorker("download-" + i, Environment.Priority.LATENCY_CRITICAL),
              fetchedBytes));
    }
    return streams;
  }

  private void startDownload(
      CheckpointId checkpoint,
      TransferSource source,
      Retention retention,
      Runnable onSuccess,
      Consumer<IOException> onFailure) {
    Invariants.check(download == null, "at most one snapshot transfer runs");
    throttle.restart();
    download = new SnapshotDownload(store, worker, createStreams(source.fileDonors()), throttle);
    download.start(
        () -> readManifest(checkpoint, source.manifestDonor()),
        retention,
        () -> {
          download = null;
          onSuccess.run();
        },
        failure -> {
          download = null;
          onFailure.accept(failure);
        });
  }
}

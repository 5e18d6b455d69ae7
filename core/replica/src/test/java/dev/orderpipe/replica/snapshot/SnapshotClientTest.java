package dev.orderpipe.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.simulatedio.SimulatedEndpoint;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.ContentHash;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SnapshotClientTest {
  private static final NodeId DONOR = NodeId.of(Role.ORDER, 1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedPartition partition = SimulatedPartition.ETHERNET_DATAGRAMS;
  private final SimulatedEndpoint donor = partition.createNode(simulation, DONOR);
  private final SimulatedEndpoint joiner =
      partition.createNode(simulation, NodeId.of(Role.ORDER, 0));

  @Test
  void transfersAManifestThatExceedsOneMessage() throws IOException {
    SnapshotStore store = new SnapshotStore(simulation.createDisk());
    List<StoredFile> files = new ArrayList<>();
    for (int i = 0; i < 100_000; i++) {
      files.add(new StoredFile("index/1/run-" + i, i, new ContentHash(i, i)));
    }
    try (StoredFileWriter writer = store.getFileStore().createWriter("order")) {
      files.add(writer.finish());
    }
    Manifest manifest = new Manifest(new StreamPosition(1, 2, 3, 4, 5), 6, files);
    store.writeManifest(manifest);
    donor.transport().getBulkTransport().listen(new SnapshotServer(store, new Metrics()));
    SnapshotClient client = new SnapshotClient(joiner.transport().getBulkTransport(), DONOR);

    assertThat(runOnWorker(() -> client.fetchManifest(manifest.getCheckpoint())))
        .isEqualTo(manifest);
    assertThat(runOnWorker(() -> client.findFiles(manifest))).containsExactly(files.getLast());
  }

  private <T> T runOnWorker(Worker.Task<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    joiner
        .process()
        .createWorker("client", Environment.Priority.BACKGROUND)
        .submit(() -> result.complete(task.call()), _ -> {}, result::completeExceptionally);
    assertThat(simulation.runUntil(result::isDone, Duration.ofSeconds(10))).isTrue();
    return result.join();
  }
}

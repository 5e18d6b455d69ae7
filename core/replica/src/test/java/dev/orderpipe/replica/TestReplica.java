package dev.orderpipe.replica;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.replica.snapshot.TransferSettings;
import dev.orderpipe.replica.stage.ApplyObserver;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.simulatedio.ReadFailingDisk;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedEndpoint;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.FileHeader;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One replica slot of a {@link TestPipeline}: its disk, and its current process. */
final class TestReplica implements ApplyObserver {
  static final long MIN_FREE_BYTES = 1 << 20;
  static final TransferSettings TRANSFER = new TransferSettings(1024, 1_000_000, 1 << 20);

  final NodeId id;
  final SimulatedDisk disk;
  final ReadFailingDisk device;

  /** The indexes of the checkpoints that the current process has loaded. */
  final List<Long> loadedIndexes = new ArrayList<>();

  /** The files of each preload and load of the current process. */
  final List<List<StoredFile>> readSnapshots = new ArrayList<>();

  /** The newest stage digest that this slot computed at each sequence number. */
  final Map<Long, Long> stageDigests = new HashMap<>();

  private final Simulation simulation;
  private final SimulatedPartition partition;
  SimulatedProcess process;
  ReplicaService service;
  SummingMachine machine;
  boolean loadsWrongState;
  Runnable onPreload = () -> {};

  TestReplica(Simulation simulation, NodeId id, SimulatedPartition partition) {
    this.simulation = simulation;
    this.id = id;
    this.partition = partition;
    disk = simulation.createDisk();
    device = new ReadFailingDisk(disk);
  }

  void start() {
    SimulatedEndpoint node = partition.createNode(simulation, id);
    process = node.process();
    loadedIndexes.clear();
    readSnapshots.clear();
    try {
      SnapshotStore snapshots = new SnapshotStore(device);
      ReplicaSettings settings =
          new ReplicaSettings(
              TestPipeline.LINK,
              TRANSFER,
              MIN_FREE_BYTES,
              /* tableCapacity= */ () -> 0,
              /* overlapsStages= */ true,
              /* plansOnSecondThread= */ true);
      ReplicaContext context =
          new ReplicaContext(id, settings, process, node.transport(), snapshots, this);
      service =
          new ReplicaService(
              context,
              localFiles -> {
                readSnapshots.add(localFiles);
                onPreload.run();
                return files -> loadStage(snapshots.getFileStore(), files);
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    node.startPolling(service, service);
  }

  private Stage loadStage(FileStore store, List<StoredFile> files) throws IOException {
    readSnapshots.add(files);
    if (id.role() == Role.RISK) {
      // The real risk stage reads all its files.
      for (StoredFile file : files) {
        store.verify(file);
      }
    }
    machine = new SummingMachine(process, store, files);
    if (loadsWrongState) {
      machine.corruptSum();
    }
    return new Stage(machine, id.role() == Role.REPLY ? machine : null);
  }

  void crash() {
    process.crash();
  }

  void restartWithEmptyDisk() {
    crash();
    disk.erase();
    start();
  }

  long getMetric(String name) {
    return process.getMetrics().getValues().get(name);
  }

  long getFetchedBytes() {
    return getMetric("replica_snapshot_fetched_bytes_total");
  }

  List<String> listFiles(String suffix) {
    return disk.listFiles().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  void corruptFiles(String suffix) throws IOException {
    for (String name : listFiles(suffix)) {
      disk.flipBit(name, FileHeader.LENGTH);
    }
  }

  void corruptSegments() throws IOException {
    for (String name : listSegments()) {
      disk.flipBit(name, FileHeader.LENGTH);
    }
  }

  List<String> listSegments() throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : listFiles(".data")) {
      try (DiskFile file = disk.open(name, Disk.Mode.READ)) {
        if (file.getLength() == FileHeader.LENGTH + SummingMachine.SEGMENT_BYTES) {
          names.add(name);
        }
      }
    }
    return names;
  }

  @Override
  public void onStateLoaded(StreamPosition position) {
    loadedIndexes.add(position.index());
  }

  @Override
  public void onRecordApplied(BatchReader input, long stageDigest) {
    stageDigests.put(input.getSequence(), stageDigest);
  }
}

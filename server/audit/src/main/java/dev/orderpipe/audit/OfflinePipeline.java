package dev.orderpipe.audit;

import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.control.state.StageDigests;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The order stage and optionally its successors, each of which consumes its predecessor's output.
 */
public final class OfflinePipeline implements AutoCloseable {
  private final Map<Role, OfflineStage> stages = new EnumMap<>(Role.class);
  private final StorageSettings settings;

  public OfflinePipeline(ClusterConfig cluster) {
    settings = StorageSettings.createDefault(cluster.limits().indexMemoryMib() << 20);
  }

  /** Adds the stage {@code role}, with the state at {@code start}. */
  public void addStage(Role role, Disk disk, CheckpointId start) throws IOException {
    OfflineStage stage = new OfflineStage(role, disk, settings);
    stages.put(role, stage);
    stage.loadCheckpoint(start);
  }

  /** Adds all stages before the first entry, with the snapshots of {@code files} available. */
  void addInitialStages(LocalFiles files, WorkDirectory work) throws IOException {
    for (Role role : Role.STAGES) {
      addStage(role, work.createDisk(files.listSnapshotFiles(role)), CheckpointId.INITIAL);
    }
  }

  /** Returns the last stage's output, which is valid until the next call. */
  public BatchReader applyEntry(BatchReader requests, long logDigest) throws IOException {
    BatchReader batch = requests;
    long digest = logDigest;
    for (OfflineStage stage : stages.values()) {
      batch = stage.applyBatch(batch, digest);
      digest = stage.getApplier().getOutputDigest();
    }
    return batch;
  }

  /** Returns the order stage's position, whose input digest is that of the log. */
  public StreamPosition getPosition() {
    return getStage(Role.ORDER).getApplier().getPosition();
  }

  /** Returns whether every stage has the digests of {@code checkpoint}. */
  public boolean isAt(StableCheckpoint checkpoint) {
    return matchesAllStages(
        checkpoint, (stage, id) -> id.equals(CheckpointId.of(stage.getApplier().getPosition())));
  }

  public void writeSnapshots() throws IOException {
    for (OfflineStage stage : stages.values()) {
      stage.writeCheckpoint();
    }
  }

  /**
   * Returns the checkpoints that {@link #tryLoadSnapshots} accepts. An absent stage's digest is 0.
   */
  public List<StableCheckpoint> listSnapshots() {
    List<StableCheckpoint> checkpoints = new ArrayList<>();
    for (CheckpointId order : getStage(Role.ORDER).listSnapshots()) {
      long riskDigest = findOutputDigest(Role.RISK, order.outputDigest());
      StageDigests digests =
          new StageDigests(
              order.outputDigest(), riskDigest, findOutputDigest(Role.REPLY, riskDigest));
      checkpoints.add(new StableCheckpoint(order.index(), order.inputDigest(), digests));
    }
    return checkpoints.stream().filter(this::hasSnapshots).toList();
  }

  /** Returns false, and changes nothing, unless every stage has its snapshot. */
  public boolean tryLoadSnapshots(StableCheckpoint checkpoint) {
    if (!hasSnapshots(checkpoint)) {
      return false;
    }
    stages.forEach(
        (role, stage) -> stage.loadCheckpoint(OfflineStage.getCheckpointId(checkpoint, role)));
    return true;
  }

  @Override
  public void close() {
    stages.values().forEach(OfflineStage::close);
  }

  private boolean hasSnapshots(StableCheckpoint checkpoint) {
    return matchesAllStages(checkpoint, (stage, id) -> stage.listSnapshots().contains(id));
  }

  private long findOutputDigest(Role role, long inputDigest) {
    return Stream.ofNullable(stages.get(role))
        .flatMap(stage -> stage.listSnapshots().stream())
        .filter(id -> id.inputDigest() == inputDigest)
        .mapToLong(CheckpointId::outputDigest)
        .findFirst()
        .orElse(0);
  }

  private boolean matchesAllStages(
      StableCheckpoint checkpoint, BiPredicate<OfflineStage, CheckpointId> condition) {
    return stages.keySet().stream()
        .allMatch(
            role -> condition.test(getStage(role), OfflineStage.getCheckpointId(checkpoint, role)));
  }

  private OfflineStage getStage(Role role) {
    return Objects.requireNonNull(stages.get(role));
  }
}

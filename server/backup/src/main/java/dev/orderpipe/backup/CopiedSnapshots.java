package dev.orderpipe.backup;

import dev.orderpipe.audit.WorkDirectory;
import dev.orderpipe.io.Disk;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Finds intact snapshots among the files of a stage's replicas, which stay unchanged. */
final class CopiedSnapshots {
  /** {@code disk} has the verified files of {@code checkpoint}. */
  record Selection(CheckpointId checkpoint, Disk disk) {}

  private record Candidate(CheckpointId checkpoint, Path manifest) {}

  private final List<Candidate> candidates = new ArrayList<>();
  private final List<Path> dataFiles = new ArrayList<>();
  private final WorkDirectory work;

  CopiedSnapshots(List<Path> files, WorkDirectory work) throws IOException {
    this.work = work;
    for (Path file : files) {
      if (file.toString().endsWith(".manifest")) {
        for (CheckpointId id :
            new SnapshotStore(work.createDisk(List.of(file))).listCheckpoints()) {
          candidates.add(new Candidate(id, file));
        }
      } else {
        dataFiles.add(file);
      }
    }
  }

  /**
   * Returns a snapshot of each of {@code stages} at the newest checkpoint through {@code maxIndex}
   * at which all are intact, or an empty list. The first stage is the order stage.
   */
  static List<Selection> selectCheckpoint(List<CopiedSnapshots> stages, long maxIndex)
      throws IOException {
    List<CheckpointId> checkpoints =
        stages.getFirst().candidates.stream()
            .map(Candidate::checkpoint)
            .filter(checkpoint -> checkpoint.index() <= maxIndex)
            .distinct()
            .sorted(Comparator.comparingLong(CheckpointId::index).reversed())
            .toList();
    for (CheckpointId first : checkpoints) {
      List<Selection> selections = new ArrayList<>();
      Predicate<CheckpointId> filter = first::equals;
      for (CopiedSnapshots stage : stages) {
        Selection selection = stage.findSnapshot(filter).orElse(null);
        if (selection == null) {
          break;
        }
        selections.add(selection);
        filter = next -> next.inputDigest() == selection.checkpoint().outputDigest();
      }
      if (selections.size() == stages.size()) {
        return selections;
      }
    }
    return List.of();
  }

  private Optional<Selection> findSnapshot(Predicate<CheckpointId> filter) throws IOException {
    for (Candidate candidate : candidates) {
      boolean hasUntriedCopy = filter.test(candidate.checkpoint());
      while (hasUntriedCopy) {
        List<Path> files = new ArrayList<>(dataFiles);
        files.add(candidate.manifest());
        Disk disk = work.createDisk(files);
        if (SnapshotCopies.verifySnapshot(new SnapshotStore(disk), candidate.checkpoint())) {
          return Optional.of(new Selection(candidate.checkpoint(), disk));
        }
        hasUntriedCopy = removeCorruptFiles(disk);
      }
    }
    return Optional.empty();
  }

  /** The verification has deleted the links to them, each to the first file with its name. */
  private boolean removeCorruptFiles(Disk disk) throws IOException {
    Set<String> names = new HashSet<>(disk.listFiles());
    return dataFiles.removeIf(file -> names.add(file.getFileName().toString()));
  }
}

package dev.orderpipe.stages.risk;

import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the parts of one snapshot concurrently, and reports their files in the parts' order. */
final class SnapshotJoin {
  /** Starts writing, and later calls one of the callbacks on the polling thread. */
  interface Part {
    void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure);
  }

  private final Map<Integer, List<StoredFile>> filesByPart = new TreeMap<>();
  private final FileStore store;
  private final Consumer<List<StoredFile>> onSuccess;
  private final Consumer<IOException> onFailure;
  private int partCount;
  private @Nullable IOException failure;

  SnapshotJoin(
      FileStore store, Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    this.store = store;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  void writeParts(Part... parts) {
    partCount = parts.length;
    for (int i = 0; i < parts.length; i++) {
      int index = i;
      parts[i].writeSnapshot(files -> completePart(index, files), cause -> failPart(index, cause));
    }
  }

  /** A corruption takes precedence, because the replica must then be rebuilt. */
  private void failPart(int index, IOException cause) {
    if (!(failure instanceof CorruptFileException)) {
      failure = cause;
    }
    completePart(index, List.of());
  }

  private void completePart(int index, List<StoredFile> partFiles) {
    filesByPart.put(index, partFiles);
    if (filesByPart.size() < partCount) {
      return;
    }
    List<StoredFile> files = filesByPart.values().stream().flatMap(List::stream).toList();
    if (failure == null) {
      onSuccess.accept(files);
    } else {
      files.forEach(store::unpin);
      onFailure.accept(failure);
    }
  }
}

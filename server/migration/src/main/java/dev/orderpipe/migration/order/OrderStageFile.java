package dev.orderpipe.migration.order;

import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one file that the order stage adds to the snapshot of its index.
 *
 * @param upgrade null in the file of a release, which has another name
 * @param stateHash the hash of the whole state, if {@code upgrade} is set
 */
record OrderStageFile(
    OrderStageState state, OrderIdRanges orderIds, @Nullable Upgrade upgrade, long stateHash) {
  static final String RELEASE_NAME = "order";
  private static final String UPGRADED_NAME = "upgraded-order";

  /** Returns the initial content if {@code snapshot} is empty. Blocking. */
  static OrderStageFile read(FileStore store, List<StoredFile> snapshot) throws IOException {
    if (snapshot.isEmpty()) {
      return new OrderStageFile(OrderStageState.createInitial(), new OrderIdRanges(), null, 0);
    }
    StoredFile file =
        snapshot.stream()
            .filter(candidate -> List.of(RELEASE_NAME, UPGRADED_NAME).contains(candidate.name()))
            .findFirst()
            .orElseThrow(
                () -> new CorruptFileException(RELEASE_NAME, "the snapshot does not list it"));
    store.verify(file);
    try (StoredFileReader input = store.openReader(file)) {
      Upgrade upgrade = file.name().equals(UPGRADED_NAME) ? Upgrade.read(input) : null;
      long stateHash = upgrade == null ? 0 : input.readLong();
      return new OrderStageFile(
          OrderStageState.read(input), OrderIdRanges.read(input), upgrade, stateHash);
    }
  }

  StoredFile write(FileStore store) throws IOException {
    try (StoredFileWriter output = store.createWriter(UPGRADED_NAME)) {
      Objects.requireNonNull(upgrade).write(output);
      output.writeLong(stateHash);
      state.write(output);
      orderIds.write(output);
      return output.finish();
    }
  }
}

package dev.orderpipe.migration.order;

import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.List;

/** The content of the one file that the order stage adds to the snapshot of its index. */
record OrderStageFile(OrderStageState state, OrderIdRanges orderIds) {
  private static final String FILE_NAME = "order";

  /** Returns the initial content if {@code snapshot} is empty. Blocking. */
  static OrderStageFile read(FileStore store, List<StoredFile> snapshot) throws IOException {
    if (snapshot.isEmpty()) {
      return new OrderStageFile(OrderStageState.createInitial(), new OrderIdRanges());
    }
    StoredFile file =
        snapshot.stream()
            .filter(candidate -> candidate.name().equals(FILE_NAME))
            .findFirst()
            .orElseThrow(
                () -> new CorruptFileException(FILE_NAME, "the snapshot does not list it"));
    store.verify(file);
    try (StoredFileReader input = store.openReader(file)) {
      return new OrderStageFile(OrderStageState.read(input), OrderIdRanges.read(input));
    }
  }

  StoredFile write(FileStore store) throws IOException {
    try (StoredFileWriter output = store.createWriter(FILE_NAME)) {
      state.write(output);
      orderIds.write(output);
      return output.finish();
    }
  }
}

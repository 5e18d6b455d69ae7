package dev.orderpipe.stages.order;

import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.List;

/** The part of the order stage's snapshot that is not in the request index. */
record OrderStateFile(int tradingDay, long hashKeyHigh, long hashKeyLow) {
  private static final String NAME = "order";

  /** Returns the initial state if {@code snapshot} is empty. Blocking. */
  static OrderStateFile read(FileStore store, List<StoredFile> snapshot) throws IOException {
    if (snapshot.isEmpty()) {
      return new OrderStateFile(1, 0, 0);
    }
    StoredFile file =
        snapshot.stream()
            .filter(candidate -> candidate.name().equals(NAME))
            .findFirst()
            .orElseThrow(() -> new CorruptFileException(NAME, "the snapshot does not list it"));
    try (StoredFileReader input = store.openReader(file)) {
      return new OrderStateFile((int) input.readLong(), input.readLong(), input.readLong());
    }
  }

  StoredFile write(FileStore store) throws IOException {
    try (StoredFileWriter output = store.createWriter(NAME)) {
      output.writeLong(tradingDay);
      output.writeLong(hashKeyHigh);
      output.writeLong(hashKeyLow);
      return output.finish();
    }
  }
}

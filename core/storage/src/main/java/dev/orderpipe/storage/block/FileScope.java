package dev.orderpipe.storage.block;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.RandomFileReader;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The files that one store keeps open and pinned. Thread-safe and blocking. Closing the store
 * releases them all, so a failed load or job needs no cleanup of its own.
 */
public final class FileScope {
  private final FileStore store;
  private final Set<RandomFileReader> readers = Collections.synchronizedSet(new LinkedHashSet<>());

  public FileScope(FileStore store) {
    this.store = store;
  }

  public FileStore getStore() {
    return store;
  }

  /** Opens and pins {@code file}, which the caller protects from deletion during the call. */
  RandomFileReader openReader(StoredFile file) throws IOException {
    RandomFileReader reader = store.openRandomReader(file);
    store.pin(file);
    readers.add(reader);
    return reader;
  }

  /** Finishes {@code output}, and opens the new file as {@link #openReader} does. */
  RandomFileReader finishFile(StoredFileWriter output) throws IOException {
    StoredFile file = output.finish();
    try {
      return openReader(file);
    } finally {
      store.unpin(file);
    }
  }

  void closeReader(RandomFileReader reader) throws IOException {
    Invariants.check(readers.remove(reader), "a reader is closed once");
    store.unpin(reader.getFile());
    reader.close();
  }

  public void closeAllReaders() throws IOException {
    for (RandomFileReader reader : List.copyOf(readers)) {
      closeReader(reader);
    }
  }
}

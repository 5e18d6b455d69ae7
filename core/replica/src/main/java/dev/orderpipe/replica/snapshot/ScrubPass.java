package dev.orderpipe.replica.snapshot;

import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.FileVerifier;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a list of files, of which it pins the current one. It starts at the end, where a series
 * has its newest files: those are the ones that a lagging peer lacks. One thread at a time.
 */
final class ScrubPass {
  private static final int CHUNKS_PER_STEP = 4;

  private final byte[] buffer = new byte[FileVerifier.CHUNK_BYTES];
  private final FileStore store;
  private final List<StoredFile> files;
  private int remainingCount;
  private @Nullable FileVerifier verifier;

  ScrubPass(FileStore store, List<StoredFile> files) {
    this.store = store;
    this.files = files;
    remainingCount = files.size();
  }

  int getRemainingCount() {
    return remainingCount;
  }

  /**
   * Reads up to 1 MiB, and returns the number of remaining files. Blocking.
   *
   * @throws IOException if a file fails its verification; the next step starts the next file
   */
  int runStep() throws IOException {
    for (int i = 0; i < CHUNKS_PER_STEP && remainingCount > 0; i++) {
      boolean fileEnded = true;
      try {
        fileEnded = verifyNextChunk(files.get(remainingCount - 1));
      } finally {
        if (fileEnded) {
          remainingCount--;
          closeVerifier();
        }
      }
    }
    return remainingCount;
  }

  /** Releases the current file, and returns the number of remaining files. Blocking. */
  int cancel() throws IOException {
    closeVerifier();
    return remainingCount;
  }

  private boolean verifyNextChunk(StoredFile file) throws IOException {
    if (verifier == null) {
      verifier = store.openVerifier(file);
    }
    return verifier == null || verifier.verifyNextChunk(buffer);
  }

  private void closeVerifier() throws IOException {
    try (FileVerifier _ = verifier) {
      verifier = null;
    }
  }
}

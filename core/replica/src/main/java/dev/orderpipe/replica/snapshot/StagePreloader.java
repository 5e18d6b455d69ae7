package dev.orderpipe.replica.snapshot;

import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;

/** The first step of a load, which need not wait until its snapshot is known and complete. */
public interface StagePreloader {
  /**
   * Reads those of {@code localFiles} that a later snapshot probably shares, and returns a loader
   * for one snapshot of any age. Until its use that holds only memory, and another call replaces
   * it. Runs on a worker and blocks.
   */
  Stage.Loader preload(List<StoredFile> localFiles) throws IOException;
}

package dev.orderpipe.replica.stage;

import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A loaded stage. Only the last stage has a {@code responder}; the others emit to a link. */
public record Stage(StateMachine machine, @Nullable Responder responder, Prefetcher prefetcher) {
  public Stage(StateMachine machine, @Nullable Responder responder) {
    this(machine, responder, Prefetcher.NONE);
  }

  /** Creates a stage from a snapshot. */
  public interface Loader {
    /**
     * Runs on a worker and blocks. It recomputes the state hash from the data, and the caller
     * compares that with the manifest. An empty {@code files} gives the initial state.
     */
    Stage load(List<StoredFile> files) throws IOException;
  }
}

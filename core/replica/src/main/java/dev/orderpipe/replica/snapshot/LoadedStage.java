package dev.orderpipe.replica.snapshot;

import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.StoredFile;
import java.util.List;

/** A stage that holds the state at {@code position}, which it has read from {@code files}. */
public record LoadedStage(Stage stage, StreamPosition position, List<StoredFile> files) {}

package dev.orderpipe.node;

import dev.orderpipe.io.Environment;
import dev.orderpipe.replica.ReplicaContext;
import dev.orderpipe.replica.snapshot.StagePreloader;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.index.RequestIndex;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Loads the order stage. One thread at a time. */
final class OrderStagePreloader implements StagePreloader {
  private final ReplicaContext context;
  private final Environment environment;
  private final FileStore store;
  private final StorageSettings settings;

  /** A load that fails before it reaches the index leaves its native memory to the next one. */
  private RequestIndex.@Nullable Loader unusedLoader;

  OrderStagePreloader(ReplicaContext context, StorageSettings settings) {
    this.context = context;
    this.settings = settings;
    environment = context.environment();
    store = context.snapshots().getFileStore();
  }

  @Override
  public Stage.Loader preload(List<StoredFile> localFiles) throws IOException {
    if (unusedLoader == null) {
      unusedLoader = RequestIndex.preload(environment, store, settings, localFiles);
    }
    return files ->
        OrderStateMachine.load(environment, store, this::loadIndex, files)
            .createStage(context.transport(), context.self().replicaIndex());
  }

  private RequestIndex loadIndex(List<StoredFile> files) throws IOException {
    RequestIndex.Loader loader = Objects.requireNonNull(unusedLoader);
    unusedLoader = null;
    return loader.load(files);
  }
}

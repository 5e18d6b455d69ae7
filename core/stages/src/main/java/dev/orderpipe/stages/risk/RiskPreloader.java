package dev.orderpipe.stages.risk;

import dev.orderpipe.io.Environment;
import dev.orderpipe.replica.snapshot.StagePreloader;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.stages.table.TableSet;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Loads the risk stage. Each preload continues the previous one. One thread at a time. */
final class RiskPreloader implements StagePreloader, Stage.Loader {
  private record Target(TableSet tableSet, RiskTables tables) {}

  private final Environment environment;
  private final FileStore store;
  private final LongSupplier memoryLimit;
  private @Nullable Target target;

  RiskPreloader(Environment environment, FileStore store, LongSupplier memoryLimit) {
    this.environment = environment;
    this.store = store;
    this.memoryLimit = memoryLimit;
  }

  @Override
  public Stage.Loader preload(List<StoredFile> localFiles) {
    ensureTarget().tableSet().preload(localFiles);
    return this;
  }

  @Override
  public Stage load(List<StoredFile> files) throws IOException {
    Target loaded = ensureTarget();
    target = null;
    loaded.tableSet().load(files);
    return new Stage(new RiskStateMachine(environment, loaded.tableSet(), loaded.tables()), null);
  }

  private Target ensureTarget() {
    if (target == null) {
      TableSet tableSet = new TableSet(environment, store, memoryLimit);
      target = new Target(tableSet, RiskTables.create(tableSet));
    }
    return target;
  }
}

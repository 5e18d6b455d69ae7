package dev.orderpipe.migration;

import dev.orderpipe.io.Environment;
import dev.orderpipe.migration.MigratingStage.LegacyState;
import dev.orderpipe.migration.order.LegacyOrderStage;
import dev.orderpipe.migration.reply.LegacyReplyStage;
import dev.orderpipe.migration.risk.LegacyRiskStage;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.replica.snapshot.StagePreloader;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.stages.reply.ReplySnapshotBuilder;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;

/**
 * Lets the loader of a stage also open the snapshots of releases 0.1.0 to 0.3.0, and their logs.
 */
public final class StageMigration implements StagePreloader {
  /** After the migration, the legacy index gets this fraction of the memory of the new one. */
  private static final int INDEX_MEMORY_DIVISOR = 4;

  private final Role role;
  private final Environment environment;
  private final FileStore store;
  private final StorageSettings settings;
  private final StagePreloader preloader;

  /** {@code preloader} loads the stage of this build. One thread at a time uses it. */
  public StageMigration(
      Role role,
      Environment environment,
      FileStore store,
      StorageSettings settings,
      StagePreloader preloader) {
    this.role = role;
    this.environment = environment;
    this.store = store;
    this.settings = settings;
    this.preloader = preloader;
  }

  @Override
  public synchronized Stage.Loader preload(List<StoredFile> localFiles) throws IOException {
    if (isLegacy(localFiles)) {
      return files -> loadStage(this::loadCurrent, files);
    }
    Stage.Loader loader = preloader.preload(localFiles);
    return files -> loadStage(loader, files);
  }

  private static boolean isLegacy(List<StoredFile> snapshot) {
    return snapshot.stream()
        .anyMatch(
            file ->
                LegacyOrderStage.isOwnFile(file)
                    || LegacyRiskStage.isOwnFile(file)
                    || LegacyReplyStage.isOwnFile(file));
  }

  private synchronized Stage loadStage(Stage.Loader loader, List<StoredFile> files)
      throws IOException {
    if (files.isEmpty()) {
      return MigratingStage.wrapInitial(environment, this::loadLegacy, loader.load(files));
    }
    if (isLegacy(files)) {
      return MigratingStage.loadLegacy(environment, role, this::loadLegacy, files);
    }
    List<StoredFile> legacyFiles = MigratedOrderStage.selectLegacyFiles(files);
    if (legacyFiles.isEmpty()) {
      return loader.load(files);
    }
    StorageSettings legacySettings =
        new StorageSettings(
            settings.runBits(),
            settings.decisionPageBits(),
            settings.indexMemoryCapBytes() / INDEX_MEMORY_DIVISOR);
    LegacyOrderStage legacy = new LegacyOrderStage(environment, store, legacySettings, legacyFiles);
    try {
      return MigratedOrderStage.createFromSnapshot(store, loader.load(files), legacy);
    } catch (IOException e) {
      legacy.discard();
      throw e;
    }
  }

  private LegacyState loadLegacy(List<StoredFile> files) throws IOException {
    return switch (role) {
      case ORDER -> {
        LegacyOrderStage legacy = new LegacyOrderStage(environment, store, settings, files);
        yield new LegacyState(
            legacy,
            (_, _) -> MigratedOrderStage.createAtMigration(store, loadCurrent(List.of()), legacy),
            /* isKept= */ true);
      }
      case RISK -> {
        LegacyRiskStage legacy = new LegacyRiskStage(store, files);
        yield new LegacyState(
            legacy,
            (sequence, dayStartSequence) ->
                loadConverted(
                    RiskConversion.writeSnapshot(
                        environment, store, legacy, sequence, dayStartSequence)),
            /* isKept= */ false);
      }
      case REPLY -> {
        LegacyReplyStage legacy = new LegacyReplyStage(environment, store, settings, files);
        yield new LegacyState(
            legacy,
            (sequence, _) -> loadConverted(convertDecisions(legacy, sequence)),
            /* isKept= */ false);
      }
      case SEQUENCER -> throw new IllegalStateException(role + " is not a stage");
    };
  }

  private List<StoredFile> convertDecisions(LegacyReplyStage legacy, long lastSequence)
      throws IOException {
    ReplySnapshotBuilder builder = new ReplySnapshotBuilder(store, settings);
    // No request waits for the disk, but all wait for this.
    store.setWritesUrgent(true);
    try {
      legacy.forEachDecision(builder::addDecision);
      return builder.writeSnapshot(lastSequence + 1);
    } finally {
      store.setWritesUrgent(false);
    }
  }

  /** The stage pins those of {@code files} that it needs. */
  private Stage loadConverted(List<StoredFile> files) throws IOException {
    try {
      return loadCurrent(files);
    } finally {
      files.forEach(store::unpin);
    }
  }

  private synchronized Stage loadCurrent(List<StoredFile> files) throws IOException {
    return preloader.preload(List.of()).load(files);
  }
}

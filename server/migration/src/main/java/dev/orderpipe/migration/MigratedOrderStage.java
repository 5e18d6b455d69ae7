package dev.orderpipe.migration;

import dev.orderpipe.migration.order.LegacyOrderStage;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The order stage of a migrated cluster. It keeps the release's index beside its own, because an
 * entry shows neither its request's type nor its date, and an archived one not even its key.
 */
final class MigratedOrderStage implements StateMachine {
  /** Precedes the names of the legacy index's files in a snapshot. */
  private static final String FILE_PREFIX = "legacy/";

  private final FileStore store;
  private final OrderStateMachine current;
  private final LegacyOrderStage legacy;
  private final RetryRules rules;
  private final BatchReader outputReader = new BatchReader();
  private boolean needsHashKey;

  private MigratedOrderStage(FileStore store, OrderStateMachine current, LegacyOrderStage legacy) {
    this.store = store;
    this.current = current;
    this.legacy = legacy;
    rules = new RetryRules(legacy.createSearch(), legacy.getUpgrade());
    current.setMigratedRequests(rules);
  }

  /** Combines the {@code initial} state of this build with the state at a migration. */
  static Stage createAtMigration(FileStore store, Stage initial, LegacyOrderStage legacy) {
    return createStage(store, initial, legacy, /* needsHashKey= */ true);
  }

  /** Combines the two parts of a snapshot of this class. */
  static Stage createFromSnapshot(FileStore store, Stage loaded, LegacyOrderStage legacy) {
    return createStage(store, loaded, legacy, /* needsHashKey= */ false);
  }

  /** Returns the files of the legacy index under their original names. */
  static List<StoredFile> selectLegacyFiles(List<StoredFile> snapshot) {
    return snapshot.stream()
        .filter(file -> file.name().startsWith(FILE_PREFIX))
        .map(file -> renameFile(file, file.name().substring(FILE_PREFIX.length())))
        .toList();
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    if (needsHashKey && !tryConfigure()) {
      return false;
    }
    boolean isResolved = rules.prepareBatch(batch);
    batch.reset();
    return current.prepareBatch(batch) && isResolved;
  }

  @Override
  public void prefetchBatch(BatchReader batch) {
    current.prefetchBatch(batch);
  }

  @Override
  public boolean acceptsPrefetch() {
    return current.acceptsPrefetch();
  }

  @Override
  public void planAhead(BatchReader batch) {
    current.planAhead(batch);
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    current.applyBatch(input, output, stateHashes);
    if (rules.hasEndOfDay()) {
      // The output has only those that take effect.
      outputReader.wrap(output.getBuffer(), 0, output.getLength());
      while (outputReader.next()) {
        if (outputReader.getRecordType() == RecordType.END_OF_DAY) {
          legacy.closeDay(outputReader.getSequence());
        }
      }
    }
  }

  /** The legacy state changes only with an {@code EndOfDay}, and its file has its own hash. */
  @Override
  public long getStateHash() {
    return current.getStateHash();
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    Snapshot snapshot = new Snapshot(onSuccess, onFailure);
    current.writeSnapshot(files -> snapshot.addPart(files, ""), snapshot::addFailure);
    legacy.writeSnapshot(files -> snapshot.addPart(files, FILE_PREFIX), snapshot::addFailure);
  }

  @Override
  public int doWork(long nowNs) {
    return current.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return current.getNextDeadlineNs();
  }

  @Override
  public void close() {
    current.close();
    legacy.close();
  }

  private static Stage createStage(
      FileStore store, Stage stage, LegacyOrderStage legacy, boolean needsHashKey) {
    MigratedOrderStage machine =
        new MigratedOrderStage(store, (OrderStateMachine) stage.machine(), legacy);
    machine.needsHashKey = needsHashKey;
    return new Stage(machine, null, stage.prefetcher());
  }

  /** Passes on the secret key, on which the keys of the open orders depend. */
  private boolean tryConfigure() throws IOException {
    long[] key = legacy.getHashKey();
    BatchWriter batch = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
    batch.beginBatch(legacy.getUpgrade().sequence(), /* timestampMicros= */ 0);
    batch.beginRun(Sessions.SEQUENCER, /* firstRequestNumber= */ 0, /* oldestUnanswered= */ 0);
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .hashKeyHigh(key[0])
        .hashKeyLow(key[1]);
    batch.endRecord(RecordType.CONFIGURE);
    BatchReader input = new BatchReader().wrap(batch.getBuffer(), 0, batch.getLength());
    if (!current.prepareBatch(input)) {
      return false;
    }
    BatchWriter output = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);
    output.beginBatch(input.getFirstSequence(), input.getTimestampMicros());
    input.reset();
    current.applyBatch(input, output, new long[1]);
    needsHashKey = false;
    return true;
  }

  private static StoredFile renameFile(StoredFile file, String name) {
    return new StoredFile(name, file.length(), file.hash());
  }

  /** Joins the files of both indexes, which are written concurrently. */
  private final class Snapshot {
    private final List<StoredFile> files = new ArrayList<>();
    private final Consumer<List<StoredFile>> onSuccess;
    private final Consumer<IOException> onFailure;
    private @Nullable IOException failure;
    private int pendingPartCount = 2;

    Snapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
      this.onSuccess = onSuccess;
      this.onFailure = onFailure;
    }

    void addPart(List<StoredFile> part, String prefix) {
      files.addAll(
          prefix.isEmpty() ? 0 : files.size(),
          part.stream().map(file -> renameFile(file, prefix + file.name())).toList());
      if (--pendingPartCount > 0) {
        return;
      }
      if (failure == null) {
        onSuccess.accept(files);
      } else {
        files.forEach(store::unpin);
        onFailure.accept(failure);
      }
    }

    void addFailure(IOException cause) {
      failure = failure instanceof CorruptFileException ? failure : cause;
      addPart(List.of(), "");
    }
  }
}

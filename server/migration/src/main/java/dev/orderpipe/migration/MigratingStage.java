package dev.orderpipe.migration;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.MigrationDecoder;
import dev.orderpipe.migration.stage.LegacyApplier;
import dev.orderpipe.migration.stage.LegacyStage;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.replica.stage.Prefetcher;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.replica.stage.StreamPosition;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stage that applies the entries of a release with that release's machine, converts its state on
 * a worker at the {@code Migration} record, and from then on delegates to the machine of this
 * build. The conversion stores nothing that a checkpoint does not, so after a crash it is just
 * repeated.
 */
final class MigratingStage implements StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(MigratingStage.class);

  /** Creates the machine of a release from a snapshot. Blocking. */
  interface LegacyLoader {
    LegacyState loadState(List<StoredFile> snapshot) throws IOException;
  }

  /** Creates the stage that continues a legacy state after its {@code Migration} record. */
  interface Converter {
    /** Takes the sequence number of that record, and its field. Blocking. */
    Stage convertState(long sequence, long dayStartSequence) throws IOException;
  }

  /** {@code isKept} tells whether the converted stage owns {@code machine}. */
  record LegacyState(
      LegacyStage machine, LegacyApplier applier, Converter converter, boolean isKept) {
    LegacyState(LegacyStage machine, Converter converter, boolean isKept) {
      this(machine, new LegacyApplier(machine), converter, isKept);
    }
  }

  private final Environment environment;
  private final LegacyLoader legacyLoader;
  private final DeferredResponder responder = new DeferredResponder();

  // At most one of these two is set, and neither while a worker runs or after its failure.
  private @Nullable LegacyState legacy;
  private @Nullable Stage current;

  private @Nullable IOException failure;
  private boolean isClosed;

  private MigratingStage(Environment environment, LegacyLoader legacyLoader) {
    this.environment = environment;
    this.legacyLoader = legacyLoader;
  }

  /** Loads the snapshot of a release. Blocking. */
  static Stage loadLegacy(
      Environment environment, Role role, LegacyLoader loader, List<StoredFile> snapshot)
      throws IOException {
    MigratingStage stage = new MigratingStage(environment, loader);
    stage.legacy = loader.loadState(snapshot);
    return stage.createStage(role == Role.REPLY);
  }

  /**
   * Wraps the {@code initial} state, which is replaced if the log's first entry is a legacy one.
   */
  static Stage wrapInitial(Environment environment, LegacyLoader loader, Stage initial) {
    MigratingStage stage = new MigratingStage(environment, loader);
    stage.setCurrent(initial);
    return stage.createStage(initial.responder() != null);
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    if (failure != null) {
      throw failure;
    }
    if (current != null && batch.isLegacy()) {
      Invariants.check(batch.getFirstSequence() == 1, "legacy entries precede all others");
      current.machine().close();
      setCurrent(null);
      runOnWorker(() -> legacyLoader.loadState(List.of()), this::onLegacyLoaded, _ -> {});
    }
    if (legacy != null) {
      Invariants.check(batch.isLegacy(), "a Migration record ends the legacy entries");
      return legacy.machine().prepareBatch(batch);
    }
    return current != null && current.machine().prepareBatch(batch);
  }

  @Override
  public StreamPosition applyLegacyBatch(
      BatchReader input, BatchWriter output, StreamPosition previous) throws IOException {
    LegacyState state = Objects.requireNonNull(legacy);
    StreamPosition next = state.applier().applyBatch(input, output, previous);
    if (input.getSessionId() == Sessions.SEQUENCER
        && LegacyRecordType.of(input) == LegacyRecordType.MIGRATION) {
      startConversion(state, input);
    }
    return next;
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    Objects.requireNonNull(current).machine().applyBatch(input, output, stateHashes);
  }

  @Override
  public void prefetchBatch(BatchReader batch) {
    if (current != null && !batch.isLegacy()) {
      current.machine().prefetchBatch(batch);
    }
  }

  @Override
  public boolean acceptsPrefetch() {
    return current != null && current.machine().acceptsPrefetch();
  }

  @Override
  public void planAhead(BatchReader batch) {
    if (current != null && !batch.isLegacy()) {
      current.machine().planAhead(batch);
    }
  }

  @Override
  public long getStateHash() {
    return legacy != null
        ? legacy.machine().getStateHash()
        : Objects.requireNonNull(current).machine().getStateHash();
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    if (current == null) {
      onFailure.accept(new IOException("this build writes no snapshot from before the migration"));
    } else {
      current.machine().writeSnapshot(onSuccess, onFailure);
    }
  }

  @Override
  public int doWork(long nowNs) {
    return current == null ? 0 : current.machine().doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return current == null ? Long.MAX_VALUE : current.machine().getNextDeadlineNs();
  }

  @Override
  public void close() {
    isClosed = true;
    if (legacy != null) {
      legacy.machine().close();
    } else if (current != null) {
      current.machine().close();
    }
  }

  private Stage createStage(boolean hasResponder) {
    return new Stage(this, hasResponder ? responder : null, new DeferredPrefetcher());
  }

  private void startConversion(LegacyState state, BatchReader input) {
    long dayStartSequence =
        input
            .getBuffer()
            .getLong(input.getBodyOffset() + MigrationDecoder.dayStartSequenceEncodingOffset());
    long sequence = input.getSequence();
    long startNs = environment.getClock().getMonotonicNs();
    legacy = null;
    runOnWorker(
        () -> state.converter().convertState(sequence, dayStartSequence),
        stage -> {
          long durationNs = environment.getClock().getMonotonicNs() - startNs;
          LOG.info(
              "Converted the state at sequence number {} in {} ms",
              sequence,
              TimeUnit.NANOSECONDS.toMillis(durationNs));
          if (!state.isKept()) {
            state.machine().close();
          }
          setCurrent(stage);
        },
        _ -> state.machine().close());
  }

  private void onLegacyLoaded(LegacyState state) {
    legacy = state;
  }

  private <T> void runOnWorker(
      Worker.Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    try (Worker worker =
        environment.createWorker("migration", Environment.Priority.LATENCY_CRITICAL)) {
      worker.submit(
          task,
          result -> {
            onSuccess.accept(result);
            if (isClosed) {
              close();
            }
          },
          onFailure.andThen(cause -> failure = cause));
    }
  }

  private void setCurrent(@Nullable Stage stage) {
    current = stage;
    responder.setTarget(stage == null ? null : stage.responder());
  }

  private final class DeferredPrefetcher implements Prefetcher {
    @Override
    public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
      if (current != null) {
        current.prefetcher().onMessage(sender, type, buffer, offset, length);
      }
    }

    @Override
    public int doWork(long nowNs) {
      return current == null ? 0 : current.prefetcher().doWork(nowNs);
    }
  }
}

package dev.orderpipe.nextbuild;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.DecisionEncoder;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Adds version 2 to any stage. From its first batch of that version on:
 *
 * <ul>
 *   <li>Rule: an operator's request for an unknown account is rejected with {@link #NEW_REASON}.
 *   <li>Records: a {@code Decision} between stages has another type code.
 *   <li>Digests: the state hash differs.
 *   <li>Snapshots: the files have other names.
 * </ul>
 */
public final class NextVersionMachine implements StateMachine {
  public static final Reason OLD_REASON = Reason.UNKNOWN_ACCOUNT;
  public static final Reason NEW_REASON = Reason.OVERFLOW;

  private static final int OLD_DECISION_TYPE = DecisionEncoder.TEMPLATE_ID;
  private static final int NEW_DECISION_TYPE = 250;
  private static final int REASON_MASK = 0x3f;
  private static final long HASH_DIFFERENCE = 0x5eed;
  private static final String FILE_PREFIX = "version-2/";

  private final Buffer convertedPayload = new Buffer(0);
  private final BatchReader convertedInput = new BatchReader();
  private final BatchReader outputReader = new BatchReader();
  private final StateMachine delegate;
  private boolean isNextVersion;

  private NextVersionMachine(StateMachine delegate, boolean isNextVersion) {
    this.delegate = delegate;
    this.isNextVersion = isNextVersion;
  }

  static Stage loadStage(Stage.Loader loader, List<StoredFile> files) throws IOException {
    boolean isNextVersion = files.stream().anyMatch(file -> file.name().startsWith(FILE_PREFIX));
    Stage stage = loader.load(renameFiles(files, name -> name.replace(FILE_PREFIX, "")));
    return new Stage(
        new NextVersionMachine(stage.machine(), isNextVersion),
        stage.responder(),
        stage.prefetcher());
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    if (batch.getFormatVersion() != NextBuild.VERSION) {
      return delegate.prepareBatch(batch);
    }
    convertedInput.wrap(convertedPayload, 0, batch.copyPayloadTo(convertedPayload));
    convertedInput.setStreamDigest(batch.getStreamDigest());
    while (convertedInput.next()) {
      if (convertedInput.getType() == NEW_DECISION_TYPE) {
        setType(convertedInput, OLD_DECISION_TYPE);
      }
    }
    convertedInput.reset();
    return delegate.prepareBatch(convertedInput);
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    isNextVersion = input.getFormatVersion() == NextBuild.VERSION;
    if (!isNextVersion) {
      delegate.applyBatch(input, output, stateHashes);
      return;
    }
    convertedInput.reset();
    delegate.applyBatch(convertedInput, output, stateHashes);
    outputReader.wrap(output.getBuffer(), 0, output.getLength());
    for (int index = 0; outputReader.next(); index++) {
      stateHashes[index] += HASH_DIFFERENCE;
      if (outputReader.getType() == OLD_DECISION_TYPE) {
        applyNewRule(outputReader);
        setType(outputReader, NEW_DECISION_TYPE);
      }
    }
  }

  private static void applyNewRule(BatchReader decision) {
    int offset = decision.getBodyOffset() + DecisionEncoder.reasonEncodingOffset();
    byte value = decision.getBuffer().getByte(offset);
    if (!Sessions.isGateway(decision.getSessionId())
        && (value & REASON_MASK) == OLD_REASON.code()) {
      decision.getBuffer().putByte(offset, (byte) ((value & ~REASON_MASK) | NEW_REASON.code()));
    }
  }

  private static void setType(BatchReader record, int type) {
    record.getBuffer().putByte(record.getBodyOffset() - 1, (byte) type);
  }

  @Override
  public long getStateHash() {
    return delegate.getStateHash() + (isNextVersion ? HASH_DIFFERENCE : 0);
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    String prefix = isNextVersion ? FILE_PREFIX : "";
    delegate.writeSnapshot(
        files -> onSuccess.accept(renameFiles(files, name -> prefix + name)), onFailure);
  }

  private static List<StoredFile> renameFiles(
      List<StoredFile> files, UnaryOperator<String> rename) {
    return files.stream()
        .map(file -> new StoredFile(rename.apply(file.name()), file.length(), file.hash()))
        .toList();
  }

  @Override
  public int doWork(long nowNs) {
    return delegate.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return delegate.getNextDeadlineNs();
  }

  @Override
  public void close() {
    delegate.close();
  }
}

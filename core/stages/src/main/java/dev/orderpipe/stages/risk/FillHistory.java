package dev.orderpipe.stages.risk;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.RulesVersion;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import dev.orderpipe.storage.fill.FillQuery;
import dev.orderpipe.storage.fill.FillStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Every accepted fill of the orders of the current and the previous day, for the totals that {@link
 * FillTotals} lacks. While a log has the first rules, it has no state and no files, so that an
 * older release's digests stay valid.
 */
final class FillHistory implements AutoCloseable {
  private static final String STATE_FILE = FillStore.FILE_PREFIX + "state";
  private static final long NOT_STARTED = 0;

  private final FileStore files;
  private final FillStore store;
  private long startSequence = NOT_STARTED;
  private long dayStartSequence;

  /** Blocking. */
  FillHistory(
      Environment environment, FileStore files, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    this.files = files;
    for (StoredFile file : snapshot) {
      if (file.name().equals(STATE_FILE)) {
        try (StoredFileReader input = files.openReader(file)) {
          startSequence = input.readLong();
          dayStartSequence = input.readLong();
        }
      }
    }
    store = FillStore.load(environment, files, settings, snapshot);
  }

  static List<StoredFile> listOtherFiles(List<StoredFile> snapshot) {
    return snapshot.stream()
        .filter(file -> !file.name().startsWith(FillStore.FILE_PREFIX))
        .toList();
  }

  static FillQuery createQuery(OrderKey key, int orderDay, long orderSequence) {
    return new FillQuery(getKeyHigh(key, orderDay), key.getTag(), orderSequence);
  }

  FillStore getStore() {
    return store;
  }

  boolean coversOrder(long orderSequence) {
    return startSequence != NOT_STARTED && orderSequence > startSequence;
  }

  void applySessionOpened(BatchReader input) {
    if (startSequence == NOT_STARTED && RulesVersion.readVersion(input) > RulesVersion.FIRST) {
      startSequence = input.getSequence();
    }
  }

  void addFill(OrderKey key, int orderDay, long sequence, long quantity, long value) {
    if (startSequence != NOT_STARTED) {
      store.appendFill(getKeyHigh(key, orderDay), key.getTag(), sequence, quantity, value);
    }
  }

  void closeDay(long sequence) {
    if (startSequence != NOT_STARTED) {
      store.dropBefore(dayStartSequence);
      dayStartSequence = sequence;
    }
  }

  long getStateHash() {
    return store.getStateHash() + startSequence + Long.rotateLeft(dayStartSequence, Integer.SIZE);
  }

  void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    if (startSequence == NOT_STARTED) {
      onSuccess.accept(List.of());
      return;
    }
    long savedDayStartSequence = dayStartSequence;
    store.writeSnapshot(
        () -> {
          try (StoredFileWriter output = files.createWriter(STATE_FILE)) {
            output.writeLong(startSequence);
            output.writeLong(savedDayStartSequence);
            return output.finish();
          }
        },
        onSuccess,
        onFailure);
  }

  @Override
  public void close() {
    store.close();
  }

  /** Each day can have an order with the same key. */
  private static long getKeyHigh(OrderKey key, int orderDay) {
    return key.getHigh() + orderDay;
  }
}

package dev.orderpipe.stages.order;

import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.List;
import java.util.function.IntConsumer;

/** The part of the order stage's state that is not in the request index, and its one file. */
final class OrderStageState {
  private static final String FILE_NAME = "order-state";

  private final KeptDates dates;
  private HashKey hashKey = HashKey.NONE;
  private long maxUndatedIds = Long.MAX_VALUE;
  private int endOfDayCount;
  private Admission admission = Admission.OPEN;

  /** All hashes until a split, because no client addresses an initial partition wrongly. */
  private HashRange range = HashRange.ALL;

  private long settingsHash;

  /** {@code words} are the result of {@link #readFile}. */
  OrderStageState(LongBuffer words, IntConsumer dropListener) {
    dates = new KeptDates(dropListener);
    if (words.hasRemaining()) {
      hashKey = new HashKey(words.get(), words.get());
      maxUndatedIds = words.get();
      endOfDayCount = (int) words.get();
      admission = Admission.fromCode((int) words.get());
      range = new HashRange(words.get(), words.get());
      dates.decodeState(words);
    }
    updateSettingsHash();
  }

  /** Returns no words if {@code snapshot} is empty. Blocking. */
  static LongBuffer readFile(FileStore store, List<StoredFile> snapshot) throws IOException {
    if (snapshot.isEmpty()) {
      return LongBuffer.allocate(0);
    }
    StoredFile file =
        snapshot.stream()
            .filter(candidate -> candidate.name().equals(FILE_NAME))
            .findFirst()
            .orElseThrow(
                () -> new CorruptFileException(FILE_NAME, "the snapshot does not list it"));
    store.verify(file);
    LongBuffer words = LongBuffer.allocate((int) file.length() / Long.BYTES);
    try (StoredFileReader input = store.openReader(file)) {
      while (words.hasRemaining()) {
        words.put(input.readLong());
      }
    }
    return words.flip();
  }

  /** Returns the task that writes the state as it is now. */
  Worker.Task<StoredFile> captureFile(FileStore store) {
    long[][] parts = {encodeSettings(), dates.getEncodedState()};
    return () -> {
      try (StoredFileWriter output = store.createWriter(FILE_NAME)) {
        for (long[] part : parts) {
          for (long word : part) {
            output.writeLong(word);
          }
        }
        return output.finish();
      }
    };
  }

  KeptDates getDates() {
    return dates;
  }

  HashKey getHashKey() {
    return hashKey;
  }

  long getMaxUndatedIds() {
    return maxUndatedIds;
  }

  long getStateHash() {
    return settingsHash + dates.getStateHash();
  }

  void applyConfigure(Buffer buffer, int bodyOffset) {
    hashKey = hashKey.applyConfigure(buffer, bodyOffset);
    updateSettingsHash();
  }

  void setMaxUndatedIds(long maxUndatedIds) {
    this.maxUndatedIds = maxUndatedIds;
    updateSettingsHash();
  }

  HashRange getRange() {
    return range;
  }

  void setRange(HashRange range) {
    this.range = range;
    updateSettingsHash();
  }

  Admission getAdmission() {
    return admission;
  }

  void setAdmission(Admission admission) {
    this.admission = admission;
    updateSettingsHash();
  }

  /** Returns {@code OK} if it takes effect. A repeated command must not expire newer orders. */
  Reason applyEndOfDay(int number) {
    if (number != endOfDayCount + 1) {
      return number <= endOfDayCount ? Reason.DAY_CLOSED : Reason.MALFORMED;
    }
    endOfDayCount = number;
    updateSettingsHash();
    return Reason.OK;
  }

  private long[] encodeSettings() {
    return new long[] {
      hashKey.high(),
      hashKey.low(),
      maxUndatedIds,
      endOfDayCount,
      admission.getCode(),
      range.firstHash(),
      range.lastHash()
    };
  }

  private void updateSettingsHash() {
    settingsHash = BatchDigest.HASHER.hashStream().putLongs(encodeSettings()).getAsLong();
  }
}

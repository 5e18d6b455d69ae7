package dev.orderpipe.storage.index;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.orderpipe.storage.SimulatedStoreHost;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link RequestIndex} whose every result is compared with a map. */
final class CheckedIndex {
  record DayKey(int day, long high, int low) {}

  private final SimulatedStoreHost host;
  private final StorageSettings settings;
  private final LookupBatch batch = new LookupBatch();
  private Map<DayKey, Long> model = new LinkedHashMap<>();
  private RequestIndex index;
  private long lastSequence;

  CheckedIndex(SimulatedStoreHost host, StorageSettings settings) throws IOException {
    this.host = host;
    this.settings = settings;
    load(List.of(), Map.of());
  }

  static List<DayKey> createKeys(RandomGenerator random, int day, int count) {
    return Stream.generate(() -> new DayKey(day, random.nextLong(), random.nextInt()))
        .limit(count)
        .toList();
  }

  static LookupBatch fillBatch(LookupBatch batch, List<DayKey> keys) {
    batch.clear();
    keys.forEach(key -> batch.getKeys(key.day()).addKey(key.high(), key.low(), 0));
    return batch;
  }

  RequestIndex getIndex() {
    return index;
  }

  Map<DayKey, Long> copyModel() {
    return new LinkedHashMap<>(model);
  }

  List<DayKey> listKeys() {
    return new ArrayList<>(model.keySet());
  }

  void load(List<StoredFile> snapshot, Map<DayKey, Long> snapshotModel) throws IOException {
    load(preload(List.of()), snapshot, snapshotModel);
  }

  RequestIndex.Loader preload(List<StoredFile> snapshot) throws IOException {
    return RequestIndex.preload(host.getProcess(), host.getStore(), settings, snapshot);
  }

  void load(RequestIndex.Loader loader, List<StoredFile> snapshot, Map<DayKey, Long> snapshotModel)
      throws IOException {
    index = loader.load(snapshot);
    model = new LinkedHashMap<>(snapshotModel);
  }

  List<StoredFile> takeSnapshot() throws IOException {
    return host.takeSnapshot(index::writeSnapshot);
  }

  /** Looks up {@code keys} as one batch, and inserts those that are absent. */
  void applyBatch(List<DayKey> keys) throws IOException {
    fillBatch(batch, keys);
    host.waitUntil(() -> index.resolve(batch));
    for (DayKey key : keys) {
      // Gaps of up to 2^40 vary the length of the entries in run files.
      lastSequence += 1L << Math.min(40, 4 * Integer.numberOfTrailingZeros(key.low()));
      // An alias has the sequence number of an older request.
      long sequence = key.high() % 8 == 0 ? 1 + lastSequence / 2 : lastSequence;
      Long expected = model.putIfAbsent(key, sequence);
      FoundEntry entry = index.findEntry(key.day(), key.high(), key.low());
      assertEquals(expected, entry == null ? null : entry.getSequence());
      if (entry == null) {
        index.insertEntry(key.day(), key.high(), key.low(), sequence, ~sequence, computeTags(key));
      } else {
        assertEquals(~entry.getSequence(), entry.getFingerprint());
        assertEquals(computeTags(key), entry.getTags());
      }
    }
  }

  /** The table 0 is permanent. */
  void dropDaysBefore(int day) {
    IntStream.range(1, day).forEach(index::dropTable);
    model.keySet().removeIf(key -> key.day() > 0 && key.day() < day);
  }

  /** Half of the keys have none. */
  private static long computeTags(DayKey key) {
    return key.low() < 0 ? 0 : ~key.high();
  }
}

package dev.orderpipe.storage.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.SimulatedStoreHost;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.Block;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.GenerationMode;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

class DecisionStoreTest {
  private record State(long firstSequence, long nextSequence, long hash) {}

  // The file of a page of 4 bits: one block, and a footer with a hash and two offsets.
  private static final int PAGE_DECISION_COUNT = 16;
  private static final int BLOCK_BYTES = PAGE_DECISION_COUNT + Block.CHECKSUM_BYTES;
  private static final int FOOTER_BYTES = Long.BYTES + 2 * Integer.BYTES + Block.CHECKSUM_BYTES;

  private SplittableRandom random;
  private SimulatedStoreHost host;
  private StorageSettings settings;
  private DecisionStore store;
  private long firstSequence;
  private long nextSequence;
  private State snapshotState;
  private List<StoredFile> snapshotFiles;

  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void everyKeptDecisionIsReturned(@ForAll long seed) throws IOException {
    createStore(seed, 4 + Math.floorMod(seed, 9));
    for (int i = 0; i < 150; i++) {
      int appendCount = random.nextInt(1, 1 << settings.decisionPageBits());
      applyBatch(
          appendCount, random.longs(random.nextInt(200), 1, nextSequence + appendCount).toArray());
      runRandomEvent();
    }
    store.close();
    host.assertNothingIsPinned();
  }

  @Example
  void droppedPagesLeaveTheSnapshotAndTheDisk() throws IOException {
    createStore(1, 4);
    applyBatch(50);
    List<StoredFile> before = host.takeSnapshot(store::writeSnapshot);
    store.dropBefore(33);
    List<StoredFile> after = host.takeSnapshot(store::writeSnapshot);

    assertThat(before)
        .filteredOn(file -> !after.contains(file) && !host.getStore().contains(file))
        .extracting(StoredFile::name)
        .containsExactly("decisions/recent/page/0", "decisions/recent/page/1");
  }

  @Example
  void batchReadsADecisionBeforeAndAfterItsOwnDrop() throws IOException {
    createStore(1, 4);
    applyBatch(100);
    for (int i = 0; i < 300; i++) {
      applyBatch(7);
    }
    host.finishBackgroundWork();
    host.waitUntil(
        () -> {
          LongStream.of(999, 1001).forEach(store::request);
          store.announceDrop(2000);
          LongStream.of(999, 1001).forEach(store::request);
          return store.isReady();
        });

    assertThat(store.get(999)).isEqualTo(computeDecision(999)).isNotZero();
    store.dropBefore(2000);
    assertThat(store.get(999)).isEqualTo(DecisionStore.NOT_KEPT);
    assertThat(store.get(1001)).isEqualTo(computeDecision(1001)).isNotZero();
  }

  @Example
  void builtFilesLoadWithTheirDecisionsAndContinue() throws IOException {
    createStore(1, 12);
    DecisionFilesBuilder builder = new DecisionFilesBuilder(host.getStore(), settings);
    for (long sequence = 1; sequence < 9000; sequence++) {
      if (isPermanent(sequence)) {
        builder.addDecision(sequence, computeDecision(sequence));
      }
    }
    firstSequence = 9000;
    nextSequence = 9000;
    List<StoredFile> files = builder.writeFiles(nextSequence);
    store = DecisionStore.load(host.getProcess(), host.getStore(), settings, files, firstSequence);

    applyBatch(10, LongStream.range(1, 9010).toArray());
    files.forEach(host.getStore()::unpin);
    store.close();
    host.assertNothingIsPinned();
  }

  @Example
  void corruptPageIsReported() throws IOException {
    createStore(1, 4);
    applyBatch(100);
    host.corruptFile(host.takeSnapshot(store::writeSnapshot).getFirst(), 3);

    assertThatThrownBy(() -> applyBatch(1, 4))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining("decisions/recent/page/0");
  }

  @Property(generation = GenerationMode.EXHAUSTIVE)
  void blockThatIsCorruptedWhileOpenFailsTheNextRead(
      @ForAll @IntRange(max = BLOCK_BYTES - 1) int position) throws IOException {
    createStore(1, 4);
    applyBatch(100);
    StoredFile page = host.takeSnapshot(store::writeSnapshot).getFirst();
    host.corruptFile(page, position);

    assertReportedAndDeleted(page, () -> applyBatch(1, 4));
  }

  /** A read takes the block offsets from memory, so only the verification reads the footer. */
  @Property(generation = GenerationMode.EXHAUSTIVE)
  void footerThatIsCorruptedWhileOpenChangesNoDecisionAndIsReported(
      @ForAll @IntRange(max = FOOTER_BYTES - 1) int footerOffset, @ForAll boolean isReloaded)
      throws IOException {
    createStore(1, 4);
    applyBatch(100);
    List<StoredFile> files = host.takeSnapshot(store::writeSnapshot);
    StoredFile page = files.getFirst();
    assertThat(page.length()).isEqualTo(BLOCK_BYTES + FOOTER_BYTES);
    host.corruptFile(page, (long) BLOCK_BYTES + footerOffset);

    applyBatch(1, LongStream.rangeClosed(1, PAGE_DECISION_COUNT).toArray());

    assertThat(
            host.getMetric("decisions_cached_reads_total")
                + host.getMetric("decisions_blocking_reads_total"))
        .isEqualTo(PAGE_DECISION_COUNT);
    assertReportedAndDeleted(
        page,
        isReloaded
            ? () -> DecisionStore.load(host.getProcess(), host.getStore(), settings, files, 1)
            : () -> host.getStore().verify(page));
  }

  @Example
  void stalledDiskStopsAppendsUntilItResumes() throws IOException {
    createStore(1, 4);
    host.takeSnapshot(store::writeSnapshot);
    host.getDisk().setStalled(true);
    applyBatch(200);
    host.finishBackgroundWork();
    assertThat(store.isReady()).isFalse();

    host.getDisk().setStalled(false);
    applyBatch(1, 1, 100, 200);
  }

  @Example
  void stateHashDependsOnTheDecision() throws IOException {
    createStore(1, 4);
    store.append(1, (byte) 1, false);
    long otherHash = store.getStateHash();
    createStore(1, 4);
    store.append(1, (byte) 2, false);
    assertThat(store.getStateHash()).isNotEqualTo(otherHash);
  }

  private void assertReportedAndDeleted(StoredFile page, ThrowingCallable operation) {
    assertThatThrownBy(operation)
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining(page.name());
    assertThat(host.getStore().contains(page)).isFalse();
  }

  private void createStore(long seed, int pageBits) throws IOException {
    random = new SplittableRandom(seed);
    host = new SimulatedStoreHost(seed);
    settings = new StorageSettings(4, pageBits, 0);
    snapshotFiles = List.of();
    store = DecisionStore.load(host.getProcess(), host.getStore(), settings, snapshotFiles, 1);
    firstSequence = 1;
    nextSequence = 1;
    snapshotState = captureState();
  }

  private void applyBatch(int appendCount, long... readSequences) throws IOException {
    host.waitUntil(
        () -> {
          Arrays.stream(readSequences).forEach(store::request);
          return store.isReady();
        });
    for (int i = 0; i < appendCount; i++, nextSequence++) {
      store.append(nextSequence, computeDecision(nextSequence), isPermanent(nextSequence));
    }
    for (long sequence : readSequences) {
      boolean isKept = sequence >= firstSequence || isPermanent(sequence);
      assertEquals(
          isKept ? computeDecision(sequence) : DecisionStore.NOT_KEPT, store.get(sequence));
    }
  }

  private void runRandomEvent() throws IOException {
    switch (random.nextInt(30)) {
      case 0 -> dropRandomPrefix();
      case 1 -> {
        host.restartAfterPowerLoss();
        loadSnapshot();
      }
      case 2 -> {
        store.close();
        loadSnapshot();
      }
      case 3, 4, 5, 6 -> takeSnapshotDuringAppends();
      case 7, 8 -> random.longs(100, 0, nextSequence + 10).forEach(store::prefetch);
      default -> host.runFor(Duration.ofNanos(random.nextInt(300_000)));
    }
  }

  private void dropRandomPrefix() {
    firstSequence = random.nextLong(firstSequence, nextSequence + 1);
    store.dropBefore(firstSequence);
  }

  private void takeSnapshotDuringAppends() throws IOException {
    snapshotState = captureState();
    CompletableFuture<List<StoredFile>> snapshot = host.startSnapshot(store::writeSnapshot);
    applyBatch(random.nextInt(1, 100));
    if (random.nextInt(4) == 0) {
      dropRandomPrefix();
    }
    snapshotFiles = host.finishSnapshot(snapshot);
  }

  private void loadSnapshot() throws IOException {
    store =
        DecisionStore.load(
            host.getProcess(),
            host.getStore(),
            settings,
            snapshotFiles,
            snapshotState.firstSequence());
    firstSequence = snapshotState.firstSequence();
    nextSequence = snapshotState.nextSequence();
    assertThat(store.getStateHash()).isEqualTo(snapshotState.hash());
  }

  private State captureState() {
    return new State(firstSequence, nextSequence, store.getStateHash());
  }

  /** After the first 1,000, stretches without, with few and with only permanent decisions. */
  private static boolean isPermanent(long sequence) {
    long stretch = sequence / 1000 % 4;
    return stretch == 1 || (stretch > 1 && BatchDigest.HASHER.hashLongToLong(-sequence) % 9 == 0);
  }

  private static byte computeDecision(long sequence) {
    return (byte) BatchDigest.HASHER.hashLongToLong(sequence);
  }
}

package dev.orderpipe.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FileScrubberTest {
  /** Exceeds one step of a pass. */
  private static final int FILE_BYTES = 1_500_000;

  private static final Duration PASS_DURATION = Duration.ofSeconds(10);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.createProcess("replica");
  private final SimulatedDisk disk = simulation.createDisk();
  private final List<StoredFile> files = new ArrayList<>();
  private FileStore store;

  @BeforeEach
  void writeFilesAndReopenStore() throws IOException {
    for (int i = 0; i < 3; i++) {
      try (StoredFileWriter writer = new FileStore(disk).createWriter("file-" + i)) {
        writer.write(new byte[FILE_BYTES + i]);
        files.add(writer.finish());
      }
    }
    store = new FileStore(disk);
  }

  @Test
  void firstPassDeletesEveryCorruptFile() throws IOException {
    corruptFile(files.getFirst());
    corruptFile(files.getLast());
    FileScrubber scrubber = startScrubber();
    simulation.runFor(PASS_DURATION);

    assertThat(files).filteredOn(store::contains).containsExactly(files.get(1));
    assertThat(scrubber.describeActivity()).isEmpty();
    assertThat(scrubber.areFilesVerified()).isFalse();
  }

  @Test
  void filesAreVerifiedOnlyFromTheEndOfThePassUntilOneIsLost() throws IOException {
    FileScrubber scrubber = startScrubber();
    assertThat(scrubber.areFilesVerified()).isFalse();
    simulation.runFor(PASS_DURATION);
    assertThat(scrubber.areFilesVerified()).isTrue();

    disk.delete(files.getFirst().hash() + ".data");
    store.discardMissingFiles();
    assertThat(scrubber.areFilesVerified()).isFalse();
  }

  /** After a restart of its whole stage, a replica is recovering until the pass ends. */
  @Test
  void firstPassReadsOver200KilobytesPerPause() {
    long initialPauseCount = disk.getPauseCount();
    FileScrubber scrubber = startScrubber();

    simulation.runFor(PASS_DURATION);

    assertThat(scrubber.areFilesVerified()).isTrue();
    assertThat(disk.getPauseCount() - initialPauseCount)
        .isLessThan(files.size() * FILE_BYTES / 200_000);
  }

  @Test
  void verifiedFileIsReadAgainOnlyByThePeriodicPass() throws IOException {
    StoredFile file = files.getFirst();
    store.verify(file);
    corruptFile(file);

    assertThat(startScrubber().describeActivity()).isEqualTo("files to verify: 2");
    simulation.runFor(PASS_DURATION);
    assertThat(store.contains(file)).isTrue();

    simulation.runFor(Duration.ofNanos(FileScrubber.PASS_DELAY_NS));
    assertThat(store.contains(file)).isFalse();
  }

  @Test
  void obsoleteFilesAreSkippedAndOnlyTheCurrentOneIsPinned() throws IOException {
    startScrubber();
    waitUntilLastFileIsVerified();
    store.deleteUnreferenced(List.of());
    simulation.runFor(PASS_DURATION);

    assertThat(files).filteredOn(store::contains).containsExactly(files.get(1));
    assertThat(process.getMetrics().getValues())
        .containsEntry("replica_scrub_passes_total", 1L)
        .containsEntry("replica_scrub_failures_total", 0L);
  }

  @Test
  void closingUnpinsTheCurrentFile() throws IOException {
    FileScrubber scrubber = startScrubber();
    waitUntilLastFileIsVerified();
    scrubber.close();
    simulation.runFor(PASS_DURATION);
    store.deleteUnreferenced(List.of());

    assertThat(files).noneMatch(store::contains);
  }

  private FileScrubber startScrubber() {
    FileScrubber scrubber = new FileScrubber(store, () -> files, process);
    process.start(scrubber);
    return scrubber;
  }

  private void waitUntilLastFileIsVerified() {
    assertThat(simulation.runUntil(() -> !store.isUnverified(files.getLast()), PASS_DURATION))
        .isTrue();
  }

  private void corruptFile(StoredFile file) throws IOException {
    disk.flipBit(file.hash() + ".data", FILE_BYTES / 2);
  }
}

package dev.orderpipe.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.feed.format.CorruptBlockException;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RecordScrubberTest {
  private final SimulatedDisk disk = new Simulation(1).createDisk();
  private final Metrics metrics = new Metrics();
  private final RecordStore store;
  private final RecordScrubber scrubber;

  RecordScrubberTest() throws IOException {
    store = RecordStore.open(disk, Long.MAX_VALUE);
    scrubber = new RecordScrubber(store, metrics);
  }

  @Test
  void findsDamageInStepsAndRemovesItOnlyAfterTheRefill() throws IOException {
    RecordFile file = writeFile(1, 3000);
    writeFile(3001, 3010);
    disk.flipBit(file.name(), file.length() - 1);

    scrubber.verifyNextBlocks(0);
    assertThat(store.listGaps()).isEmpty();
    assertThatThrownBy(() -> scrubber.verifyNextBlocks(0))
        .isInstanceOf(CorruptBlockException.class);
    scrubber.truncateRepairedFiles();
    assertThat(store.listGaps()).containsExactly(new RecordStore.Gap(3000, 3000));
    assertThat(RecordStore.open(disk, Long.MAX_VALUE).listFiles()).contains(file);

    writeFile(3000, 3000);
    scrubber.truncateRepairedFiles();
    assertThat(RecordStore.open(disk, Long.MAX_VALUE).listFiles())
        .extracting(RecordFile::lastSequence)
        .containsExactly(2999L, 3000L, 3010L);
  }

  @Test
  void findsADeletedFileInTheNextPass() throws IOException {
    RecordFile file = writeFile(1, 5);
    scrubber.verifyNextBlocks(0);
    assertThat(metrics.getValues()).containsEntry("audit_scrub_passes_total", 1L);

    disk.delete(file.name());
    scrubber.verifyNextBlocks(1);
    assertThatThrownBy(() -> scrubber.verifyNextBlocks(TimeUnit.HOURS.toNanos(1)))
        .isInstanceOf(NoSuchFileException.class);

    assertThat(store.listGaps()).containsExactly(new RecordStore.Gap(1, 5));
  }

  private RecordFile writeFile(long firstSequence, long lastSequence) throws IOException {
    RecordAppender appender = new RecordAppender(store, Long.MAX_VALUE);
    RecordStoreTest.appendEntries(appender, firstSequence, lastSequence, 1);
    appender.completeFile();
    return Objects.requireNonNull(store.findFile(firstSequence));
  }
}

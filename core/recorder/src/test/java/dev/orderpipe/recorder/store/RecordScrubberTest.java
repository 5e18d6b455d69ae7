package dev.orderpipe.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.feed.format.CorruptBlockException;
import dev.orderpipe.feed.format.RecordBlocks;
import dev.orderpipe.io.BulkMessage;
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
  private final FaultyDisk faultyDisk = new FaultyDisk(disk);
  private final Metrics metrics = new Metrics();
  private final RecordStore store;
  private final RecordScrubber scrubber;

  RecordScrubberTest() throws IOException {
    store = RecordStore.open(faultyDisk, Long.MAX_VALUE);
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

  @Test
  void repairsTheFileThatTheWriterHasOpen() throws IOException {
    RecordAppender writer = new RecordAppender(store, Long.MAX_VALUE);
    RecordStoreTest.appendEntries(writer, 1, 4, 1);
    RecordFile intactPart = store.listFiles().getFirst();
    RecordStoreTest.appendEntries(writer, 5, 9, 1);
    disk.flipBit(intactPart.name(), intactPart.length() + RecordBlocks.HEADER_BYTES);
    assertThatThrownBy(() -> scrubber.verifyNextBlocks(0))
        .isInstanceOf(CorruptBlockException.class);
    writeFile(5, 9);
    scrubber.truncateRepairedFiles();

    RecordStoreTest.appendEntries(writer, 10, 12, 1);

    assertThat(RecordStore.open(disk, Long.MAX_VALUE).listFiles())
        .extracting(RecordFile::lastSequence)
        .containsExactly(4L, 9L, 12L);
  }

  /** The previous release wrote such a file after a repair. */
  @Test
  void takesAFooterBetweenBlocksForDamage() throws IOException {
    RecordFile file = writeFile(1, 4);
    try (RecordFileReader reader = new RecordFileReader(disk, file.name())) {
      reader.setPosition(file.length());

      assertThatThrownBy(() -> reader.readBlock(new BulkMessage()))
          .isInstanceOf(CorruptBlockException.class);
    }
  }

  @Test
  void findsADeletedFileBetweenPasses() throws IOException {
    RecordFile file = writeFile(1, 5);
    scrubber.checkFiles(0);
    disk.delete(file.name());

    scrubber.checkFiles(TimeUnit.SECONDS.toNanos(1));

    assertThat(store.listGaps()).containsExactly(new RecordStore.Gap(1, 5));
  }

  @Test
  void turnsAnUnreadableBlockIntoAGapUntilItIsReadable() throws IOException {
    RecordFile file = writeFile(1, 5);
    faultyDisk.unreadablePositions.put(file.name(), file.length() - 1);
    store.reportSuspectFile(file);

    scrubber.checkFiles(0);
    assertThat(store.listGaps()).containsExactly(new RecordStore.Gap(5, 5));

    faultyDisk.unreadablePositions.clear();
    scrubber.checkFiles(TimeUnit.SECONDS.toNanos(1));
    scrubber.truncateRepairedFiles();
    assertThat(store.listFiles()).containsExactly(file);
    assertThat(RecordStore.open(disk, Long.MAX_VALUE).listFiles()).containsExactly(file);
  }

  private RecordFile writeFile(long firstSequence, long lastSequence) throws IOException {
    RecordAppender appender = new RecordAppender(store, Long.MAX_VALUE);
    RecordStoreTest.appendEntries(appender, firstSequence, lastSequence, 1);
    appender.completeFile();
    return Objects.requireNonNull(store.findFile(firstSequence));
  }
}

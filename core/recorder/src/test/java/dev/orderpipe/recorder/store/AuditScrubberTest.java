package dev.orderpipe.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.feed.format.CorruptBlockException;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AuditScrubberTest {
  private final SimulatedDisk disk = new Simulation(1).createDisk();
  private final UnreadableDisk faultyDisk = new UnreadableDisk(disk);
  private final Metrics metrics = new Metrics();
  private final AuditStore store;
  private final AuditScrubber scrubber;

  AuditScrubberTest() throws IOException {
    store = AuditStore.open(faultyDisk, Long.MAX_VALUE);
    scrubber = new AuditScrubber(store, metrics);
  }

  @Test
  void findsDamageInStepsAndRemovesItOnlyAfterTheBackfill() throws IOException {
    AuditFile file = writeFile(1, 3000);
    writeFile(3001, 3010);
    disk.flipBit(file.name(), file.length() - 1);

    scrubber.verifyNextBlocks(0);
    assertThat(store.listGaps()).isEmpty();
    assertThatThrownBy(() -> scrubber.verifyNextBlocks(0))
        .isInstanceOf(CorruptBlockException.class);
    scrubber.truncateRepairedFiles();
    assertThat(store.listGaps()).containsExactly(new AuditStore.Gap(3000, 3000));
    assertThat(AuditStore.open(disk, Long.MAX_VALUE).listFiles()).contains(file);

    writeFile(3000, 3000);
    scrubber.truncateRepairedFiles();
    assertThat(AuditStore.open(disk, Long.MAX_VALUE).listFiles())
        .extracting(AuditFile::lastSequence)
        .containsExactly(2999L, 3000L, 3010L);
  }

  @Test
  void findsADeletedFileInTheNextPass() throws IOException {
    AuditFile file = writeFile(1, 5);
    scrubber.verifyNextBlocks(0);
    assertThat(metrics.getValues()).containsEntry("audit_scrub_passes_total", 1L);

    disk.delete(file.name());
    scrubber.verifyNextBlocks(1);
    assertThatThrownBy(() -> scrubber.verifyNextBlocks(TimeUnit.HOURS.toNanos(1)))
        .isInstanceOf(NoSuchFileException.class);

    assertThat(store.listGaps()).containsExactly(new AuditStore.Gap(1, 5));
  }

  @Test
  void repairsTheFileThatTheWriterHasOpen() throws IOException {
    AuditAppender writer = new AuditAppender(store, Long.MAX_VALUE);
    AuditStoreTest.appendEntries(writer, 1, 4, 1);
    AuditFile intactPart = store.listFiles().getFirst();
    AuditStoreTest.appendEntries(writer, 5, 9, 1);
    disk.flipBit(intactPart.name(), intactPart.length() + AuditBlocks.HEADER_BYTES);
    assertThatThrownBy(() -> scrubber.verifyNextBlocks(0))
        .isInstanceOf(CorruptBlockException.class);
    writeFile(5, 9);
    scrubber.truncateRepairedFiles();

    AuditStoreTest.appendEntries(writer, 10, 12, 1);

    assertThat(AuditStore.open(disk, Long.MAX_VALUE).listFiles())
        .extracting(AuditFile::lastSequence)
        .containsExactly(4L, 9L, 12L);
  }

  /** The previous release wrote such a file after a repair. */
  @Test
  void takesAFooterBetweenBlocksForDamage() throws IOException {
    AuditFile file = writeFile(1, 4);
    try (AuditFileReader reader = new AuditFileReader(disk, file.name())) {
      reader.setPosition(file.length());

      assertThatThrownBy(() -> reader.readBlock(new BulkMessage()))
          .isInstanceOf(CorruptBlockException.class);
    }
  }

  @Test
  void findsADeletedFileBetweenPasses() throws IOException {
    AuditFile file = writeFile(1, 5);
    scrubber.checkFiles(0);
    disk.delete(file.name());

    scrubber.checkFiles(TimeUnit.SECONDS.toNanos(1));

    assertThat(store.listGaps()).containsExactly(new AuditStore.Gap(1, 5));
  }

  @Test
  void turnsAnUnreadableBlockIntoAGapUntilItIsReadable() throws IOException {
    AuditFile file = writeFile(1, 5);
    faultyDisk.unreadablePositions.put(file.name(), file.length() - 1);
    store.reportSuspectFile(file);

    scrubber.checkFiles(0);
    assertThat(store.listGaps()).containsExactly(new AuditStore.Gap(5, 5));

    faultyDisk.unreadablePositions.clear();
    scrubber.checkFiles(TimeUnit.SECONDS.toNanos(1));
    scrubber.truncateRepairedFiles();
    assertThat(store.listFiles()).containsExactly(file);
    assertThat(AuditStore.open(disk, Long.MAX_VALUE).listFiles()).containsExactly(file);
  }

  private AuditFile writeFile(long firstSequence, long lastSequence) throws IOException {
    AuditAppender appender = new AuditAppender(store, Long.MAX_VALUE);
    AuditStoreTest.appendEntries(appender, firstSequence, lastSequence, 1);
    appender.completeFile();
    return Objects.requireNonNull(store.findFile(firstSequence));
  }
}

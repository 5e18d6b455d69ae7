package dev.orderpipe.recorder.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.DecidedEntryHeaderEncoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchHeaderEncoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class AuditStoreTest {
  private static final long UNLIMITED = Long.MAX_VALUE / 2;

  private final SimulatedDisk disk = new Simulation(1).createDisk();
  private final Metrics metrics = new Metrics();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsSyncedBlocksThroughAPowerLoss(long seed) throws IOException {
    SimulatedDisk lossyDisk = new Simulation(seed).createDisk();
    AuditAppender appender = new AuditAppender(AuditStore.open(lossyDisk, UNLIMITED), 4000);
    appendEntries(appender, 1, 100, 1);
    appender.sync();
    appendEntries(appender, 101, 130, 1);

    lossyDisk.losePower();
    AuditStore store = AuditStore.open(lossyDisk, UNLIMITED);

    assertThat(store.listGaps()).isEmpty();
    assertThat(store.getLastSequence()).isBetween(100L, 130L);
    for (AuditFile file : store.listFiles()) {
      try (AuditFileReader reader = new AuditFileReader(lossyDisk, file.name())) {
        assertThat(reader.scanBlocks(UNLIMITED)).isEqualTo(file);
      }
    }
  }

  @Test
  void removesEntriesBeyondTheLogPermanently() throws IOException {
    appendEntries(new AuditAppender(AuditStore.open(disk, UNLIMITED), 1000), 1, 50, 1);

    assertThat(AuditStore.open(disk, 23).getLastSequence()).isEqualTo(23);
    assertThat(AuditStore.open(disk, UNLIMITED).getLastSequence()).isEqualTo(23);
  }

  @Test
  void convertsACorruptEndIntoAGapThatCanBeBackfilled() throws IOException {
    AuditStore store = AuditStore.open(disk, UNLIMITED);
    AuditAppender appender = new AuditAppender(store, UNLIMITED);
    appendEntries(appender, 1, 4, 1);
    long fifthBlockPosition = store.listFiles().getFirst().length();
    appendEntries(appender, 5, 9, 1);
    AuditFile file = store.listFiles().getFirst();
    disk.flipBit(file.name(), fifthBlockPosition + AuditBlocks.HEADER_BYTES + 3);

    store.excludeCorruptBlocks(file);
    assertThat(store.listGaps()).containsExactly(new AuditStore.Gap(5, 9));

    appendEntries(appender, 5, 9, 1);
    assertThat(store.listGaps()).isEmpty();
    assertThat(AuditStore.open(disk, UNLIMITED).findFile(6)).isEqualTo(store.findFile(6));
  }

  @Test
  void continuesAfterAFullDisk() throws IOException {
    AuditStore store = AuditStore.open(disk, UNLIMITED);
    AuditAppender appender = new AuditAppender(store, UNLIMITED);
    appendEntries(appender, 1, 4, 1);
    disk.setCapacityBytes(0);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> appendEntries(appender, 5, 5, 1)).isInstanceOf(IOException.class);
    }

    disk.setCapacityBytes(UNLIMITED);
    appendEntries(appender, 5, 9, 1);

    assertThat(AuditStore.open(disk, UNLIMITED).listFiles())
        .extracting(AuditFile::lastSequence)
        .containsExactly(4L, 9L);
  }

  @Test
  void discardsOlderDaysOnlyBeyondTheRetention() throws IOException {
    AuditStore store = createFourDays();
    applyRetention(store, new AuditLimits(UNLIMITED, UNLIMITED));
    assertThat(metrics.getValues()).containsEntry("audit_first_sequence", 1L);

    AuditRetention retention = applyRetention(store, new AuditLimits(0, UNLIMITED));
    assertThat(metrics.getValues()).containsEntry("audit_first_sequence", 40L);
    assertThat(retention.listRequiredGaps(4)).isEmpty();
    assertThat(retention.isFull()).isFalse();
  }

  @Test
  void idleDatesDoNotDisplaceThePreviousDay() throws IOException {
    AuditStore store = createFourDays();
    AuditAppender appender = new AuditAppender(store, 1);
    appendEntries(appender, 81, 100, 20261231);
    appendEntries(appender, 101, 120, 20270104);
    AuditRetention retention = new AuditRetention(store, new AuditLimits(0, UNLIMITED), metrics);

    while (retention.discardOldestFile(20270104)) {
      assertThat(retention.listRequiredGaps(20270104)).isEmpty();
    }

    assertThat(store.listGaps()).containsExactly(new AuditStore.Gap(1, 79));
  }

  @Test
  void keepsRequiredDaysThatExceedTheLimit() throws IOException {
    AuditStore store = createFourDays();
    long maxBytes = 30 * store.listFiles().getFirst().length();
    AuditRetention retention = applyRetention(store, new AuditLimits(UNLIMITED, maxBytes));

    assertThat(store.listGaps()).containsExactly(new AuditStore.Gap(1, 39));
    assertThat(metrics.getValues().get("audit_required_bytes")).isGreaterThan(maxBytes);
    assertThat(retention.isFull()).isTrue();
  }

  @Test
  void keepsAFileWhoseArchiveCopyFailsBeyondTheLimit() throws IOException {
    createFourDays();
    UnreadableDisk archivingDisk = new UnreadableDisk(disk);
    AuditStore store = AuditStore.open(archivingDisk, UNLIMITED);
    AuditRetention retention = new AuditRetention(store, new AuditLimits(0, 1000), metrics);
    archivingDisk.failsDeletions = true;

    assertThatThrownBy(() -> retention.discardOldestFile(4)).isInstanceOf(IOException.class);

    assertThat(AuditStore.open(disk, UNLIMITED).listGaps()).isEmpty();
    assertThat(metrics.getValues()).containsEntry("audit_archive_failing", 1L);
    assertThat(retention.isFull()).isTrue();
  }

  @Test
  void requiresALostFirstFileButNotTheDiscardedOnes() throws IOException {
    AuditStore store = createFourDays();
    AuditRetention retention = applyRetention(store, new AuditLimits(0, UNLIMITED));

    store.keepIntactPart(store.listFiles().getFirst(), null);

    assertThat(retention.listRequiredGaps(4)).containsExactly(new AuditStore.Gap(40, 40));
  }

  @Test
  void backfillsEarlierDaysWhileTheyFitTheRetention() throws IOException {
    AuditStore store = AuditStore.open(disk, UNLIMITED);
    AuditAppender appender = new AuditAppender(store, 1);
    appendEntries(appender, 21, 40, /* tradingDay= */ 2);
    appendEntries(appender, 41, 42, /* tradingDay= */ 3);

    AuditRetention retention = applyRetention(store, new AuditLimits(UNLIMITED, UNLIMITED));
    assertThat(retention.listRequiredGaps(4)).isEmpty();
    assertThat(retention.listFillableGaps(4))
        .containsExactly(new AuditStore.Gap(1, 20))
        .isEqualTo(retention.listRetainedEarlierGaps(4));

    retention.setLimits(new AuditLimits(0, UNLIMITED));
    assertThat(retention.listFillableGaps(4)).isEmpty();
    assertThat(retention.listRetainedEarlierGaps(4)).isEmpty();
  }

  @Test
  void requiresALostLastFileButNoGapOfAnEarlierDay() throws IOException {
    AuditStore store = createFourDays();
    AuditRetention retention = applyRetention(store, new AuditLimits(UNLIMITED, UNLIMITED));
    long gapVersion = store.getGapVersion();

    store.keepIntactPart(store.listFiles().getLast(), null);
    store.keepIntactPart(store.listFiles().get(4), null);

    assertThat(store.getGapVersion()).isNotEqualTo(gapVersion);
    assertThat(retention.listRequiredGaps(4)).containsExactly(new AuditStore.Gap(80, 80));
    assertThat(retention.listFillableGaps(4))
        .containsExactly(new AuditStore.Gap(80, 80), new AuditStore.Gap(5, 5));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void syncsTheBlocksBeforeAFailedWrite(long seed) throws IOException {
    SimulatedDisk lossyDisk = new Simulation(seed).createDisk();
    AuditAppender appender = new AuditAppender(AuditStore.open(lossyDisk, UNLIMITED), UNLIMITED);
    appendEntries(appender, 1, 100, 1);
    lossyDisk.setCapacityBytes(0);
    assertThatThrownBy(() -> appendEntries(appender, 101, 101, 1)).isInstanceOf(IOException.class);
    lossyDisk.setCapacityBytes(UNLIMITED);
    appendEntries(appender, 101, 110, 1);
    appender.sync();

    lossyDisk.losePower();

    AuditStore store = AuditStore.open(lossyDisk, UNLIMITED);
    assertThat(store.listGaps()).isEmpty();
    assertThat(store.getLastSequence()).isEqualTo(110);
  }

  @Test
  void writesBlocksAgainAfterAFailedSync() throws IOException {
    UnreadableDisk countingDisk = new UnreadableDisk(disk);
    AuditStore store = AuditStore.open(countingDisk, UNLIMITED);
    AuditAppender appender = new AuditAppender(store, UNLIMITED);
    appendEntries(appender, 1, 4, 1);
    appender.sync();
    appendEntries(appender, 5, 7, 1);
    disk.setSyncFailing(true);
    assertThatThrownBy(appender::sync).isInstanceOf(IOException.class);
    disk.setSyncFailing(false);
    countingDisk.writeCount = 0;

    appender.sync();

    assertThat(countingDisk.writeCount).isEqualTo(3);
    disk.losePower();
    assertThat(AuditStore.open(disk, UNLIMITED).listFiles()).isEqualTo(store.listFiles());
  }

  @Test
  void opensWithAGapForAnUnreadableFileAndReplacesIt() throws IOException {
    String name = createFourDays().listFiles().get(4).name();
    UnreadableDisk faultyDisk = new UnreadableDisk(disk);
    faultyDisk.unreadablePositions.put(name, 0L);
    assertThatThrownBy(() -> AuditStore.open(faultyDisk, UNLIMITED))
        .isInstanceOf(UnreadableAuditFileException.class);

    AuditStore store =
        AuditStore.open(faultyDisk, Long.MAX_VALUE, /* skipsUnreadableFiles= */ true);

    assertThat(store.listGaps()).containsExactly(new AuditStore.Gap(5, 5));
    assertThat(disk.listFiles()).contains(name);
    appendEntries(new AuditAppender(store, UNLIMITED), 5, 5, 1);
    assertThat(AuditStore.open(faultyDisk, UNLIMITED).listGaps()).isEmpty();
  }

  @Test
  void remembersUnavailableGapsUntilTheyChange() throws IOException {
    List<AuditStore.Gap> gaps = List.of(new AuditStore.Gap(1, 9));
    UnavailableGaps original = new UnavailableGaps(disk);
    original.updateGaps(gaps, _ -> false);
    assertThat(original.containsGaps(gaps)).isFalse();
    original.updateGaps(gaps, _ -> true);
    disk.losePower();

    UnavailableGaps restarted = new UnavailableGaps(disk);
    restarted.updateGaps(gaps, _ -> false);
    assertThat(restarted.containsGaps(gaps)).isTrue();

    restarted.updateGaps(List.of(), _ -> false);
    assertThat(restarted.containsGaps(gaps)).isFalse();
    assertThat(disk.listFiles()).isEmpty();
  }

  /** Each day has 20 files of one entry. */
  private AuditStore createFourDays() throws IOException {
    AuditStore store = AuditStore.open(disk, UNLIMITED);
    AuditAppender appender = new AuditAppender(store, 1);
    for (int day = 1; day <= 4; day++) {
      appendEntries(appender, 20L * day - 19, 20L * day, day);
    }
    return store;
  }

  private AuditRetention applyRetention(AuditStore store, AuditLimits limits) throws IOException {
    AuditRetention retention = new AuditRetention(store, limits, metrics);
    do {
      retention.publishCoverage(4);
    } while (retention.discardOldestFile(4));
    return retention;
  }

  /** Appends one block per entry, whose index is also its only sequence number. */
  public static void appendEntries(
      AuditAppender appender, long firstIndex, long lastIndex, int tradingDay) throws IOException {
    for (long index = firstIndex; index <= lastIndex; index++) {
      Buffer entry = new Buffer(DecidedEntry.HEADER_BYTES + BatchLayout.HEADER_BYTES);
      new DecidedEntryHeaderEncoder()
          .wrap(entry, 0)
          .index(index)
          .tradingDay(tradingDay)
          .recordCount(1)
          .payloadBytes(BatchLayout.HEADER_BYTES);
      new BatchHeaderEncoder().wrap(entry, DecidedEntry.HEADER_BYTES).firstSequence(index);
      BulkMessage entries = new BulkMessage();
      entries.append(entry.byteArray());
      appender.appendBlock(entries);
    }
  }
}

package dev.orderpipe.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordEncoder;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.DecidedEntryHeaderEncoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.node.OwnerFile;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.recorder.store.AuditAppender;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.subscriber.FeedEvent;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster has lost its rows after sequence number 15, and continues its archive. */
class ArchivedHistoryTest {
  private static final long OLD_ID = 1;
  private static final long NEW_ID = 2;
  private static final int RESTORED_SEQUENCE = 15;

  private final List<Integer> sequences = new ArrayList<>();
  private final List<Integer> lostSequences = new ArrayList<>();

  @TempDir private Path directory;
  private boolean closesDays;

  @Test
  void omitsLostRowsThatOverlapOrFollowTheRecord() throws IOException {
    writeArchivedFile(OLD_ID, 1, 30);
    writeArchivedFile(OLD_ID, 31, 40);
    writeOwnFile(1, 20);

    assertRows(IntStream.rangeClosed(1, 20));
  }

  @Test
  void readsTheSharedRowsIfBothHistoriesAreArchived() throws IOException {
    writeArchivedFile(OLD_ID, 1, 5);
    writeArchivedFile(OLD_ID, 6, 30);
    writeArchivedFile(OLD_ID, 31, 35);
    writeArchivedFile(NEW_ID, 10, 30);
    writeArchivedFile(NEW_ID, 31, 35);
    writeOwnFile(36, 40);

    assertRows(IntStream.rangeClosed(1, 40));
  }

  /** The lost file's name has the original's ID, this cluster's after a data loss, or none. */
  @ParameterizedTest
  @ValueSource(strings = {"-0000000000000001.", "-0000000000000002.", "."})
  void omitsLostRowsBeforeAGap(String nameEnding) throws IOException {
    Path file = writeArchivedFile(OLD_ID, 16, 25);
    Files.move(file, Path.of(file.toString().replace("-0000000000000001.", nameEnding)));
    writeOwnFile(31, 60);

    assertRows(IntStream.rangeClosed(31, 60));
    assertThat(exportRows(createRange(16, 25), /* includesUnproved= */ false))
        .contains("lacks sequence numbers 16 to 25");
    assertThat(sequences).isEmpty();
  }

  @Test
  void exportsUnprovedRowsOnRequestAndSucceedsOnlyOnceTheGapIsClosed() throws IOException {
    writeArchivedFile(OLD_ID, 1, 10);
    writeOwnFile(31, 40);

    assertThat(exportRows(createRange(2, 4), /* includesUnproved= */ true))
        .contains("2 to 4 may be of a lost history");
    assertThat(sequences).containsExactly(2, 3, 4);

    // As a file of a backup, it has the name of a sequencer's own.
    writeFile(directory.resolve("archive/sequencer-1"), NEW_ID, 5, 35);
    assertThat(exportRows(createRange(2, 4), /* includesUnproved= */ true)).isNull();
    assertRows(IntStream.rangeClosed(1, 40));
  }

  @Test
  void readsTheSharedRowsAfterASecondRestore() throws IOException {
    writeArchivedFile(OLD_ID, 1, 20);
    writeArchivedFile(/* clusterId= */ 3, 6, 30);
    writeOwnFile(12, 40);

    assertRows(IntStream.rangeClosed(1, 40));
  }

  /** A sequencer keeps such a file if its peers have discarded those sequence numbers. */
  @Test
  void failsForRowsOfAnOwnFileBeforeAGap() throws IOException {
    writeFile(directory.resolve("data/sequencer-1"), OLD_ID, 1, 25);
    writeOwnFile(31, 60);

    assertRows(IntStream.rangeClosed(31, 60));
    assertThat(exportRows(createRange(16, 25), /* includesUnproved= */ false))
        .contains("16 to 25 may be of a lost history");
  }

  /** After a restore, each machine keeps a copy of the other sequencers' directories. */
  @Test
  void omitsAStaleDirectoryFromARangeWithoutAStart() throws IOException {
    closesDays = true;
    writeFile(directory.resolve("data/sequencer-2"), NEW_ID, 1, RESTORED_SEQUENCE);
    writeOwnFile(31, 60);

    AuditRange range =
        new AuditRange(OptionalLong.empty(), OptionalLong.of(55), OptionalInt.empty());
    assertThat(exportRows(range, /* includesUnproved= */ false)).isNull();
    assertThat(sequences)
        .isEqualTo(
            IntStream.rangeClosed(31, 55).filter(sequence -> sequence % 10 != 0).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 30, 40})
  void failsIfTwoSequencersHaveDifferentHistories(int lastLostSequence) throws IOException {
    writeFile(directory.resolve("data/sequencer-2"), OLD_ID, 1, lastLostSequence);
    writeOwnFile(1, 30);

    assertThat(exportRows(createRange(16, 20), /* includesUnproved= */ false))
        .contains("contradicts a newer file");
  }

  @Test
  void ignoresADataDirectoryOfTheClusterBeforeTheRestore() throws IOException {
    Path data = directory.resolve("data/sequencer-2");
    writeFile(data, OLD_ID, 1, 40);
    ClusterConfig original = createConfig(OLD_ID);
    try (FileDisk disk = new FileDisk(data)) {
      new OwnerFile(disk, original, original.getNodes().get(1)).claimDisk();
    }
    writeOwnFile(1, 20);

    assertRows(IntStream.rangeClosed(1, 20));
  }

  @Test
  void readsTheArchiveOfASlotThatHadMovedBeforeTheRestore() throws IOException {
    writeFile(directory.resolve("archive/sequencer-1.g1"), OLD_ID, 1, 20);
    writeOwnFile(11, 20);

    assertRows(IntStream.rangeClosed(1, 20));
  }

  @Test
  void provesTheChainWithAnotherSequencersCopyOfADamagedBlock() throws IOException {
    writeArchivedFile(NEW_ID, 1, 10);
    Path damaged = writeFile(directory.resolve("data/sequencer-1"), NEW_ID, 11, 30);
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[bytes.length / 2] ^= 1;
    Files.write(damaged, bytes);
    writeOwnFile(31, 40);
    writeFile(directory.resolve("data/sequencer-2"), NEW_ID, 8, 20);
    writeFile(directory.resolve("data/sequencer-2"), NEW_ID, 21, 35);

    assertRows(IntStream.rangeClosed(1, 40));
  }

  private void assertRows(IntStream expectedSequences) throws IOException {
    String shortfall = exportRows(AuditRange.DEFAULT, /* includesUnproved= */ false);

    assertThat(lostSequences).isEmpty();
    assertThat(sequences).isEqualTo(expectedSequences.boxed().toList());
    // No record closes a day, so all earlier ones are required.
    int missingCount = sequences.getFirst() - 1;
    assertThat(shortfall)
        .isEqualTo(
            missingCount == 0 ? null : "this machine lacks sequence numbers 1 to " + missingCount);
  }

  /** Returns why {@code audit} would fail, or null. */
  private String exportRows(AuditRange range, boolean includesUnproved) throws IOException {
    ClusterConfig config = createConfig(NEW_ID);
    LocalFiles files =
        LocalFiles.of(new Cluster(new ClusterDirectory(directory), config), 0, _ -> true);
    AuditQuery query = new AuditQuery(range, null, null, null, null, includesUnproved);
    sequences.clear();
    lostSequences.clear();
    return new PartitionAudit(files, query, new PrintWriter(Writer.nullWriter()))
        .exportEvents(new PartitionEnd(0, null), _ -> true, this::addRow)
        .orElse(null);
  }

  private void addRow(FeedEvent event) {
    int sequence = (int) event.getSequence();
    sequences.add(sequence);
    if (ChronoUnit.MICROS.between(Instant.EPOCH, event.getTime())
        != getTimestampMicros(NEW_ID, sequence)) {
      lostSequences.add(sequence);
    }
  }

  private static ClusterConfig createConfig(long clusterId) {
    return ClusterConfig.createDefault(
        clusterId, 1, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1));
  }

  private static AuditRange createRange(long firstSequence, long lastSequence) {
    return new AuditRange(
        OptionalLong.of(firstSequence), OptionalLong.of(lastSequence), OptionalInt.empty());
  }

  private void writeOwnFile(int firstSequence, int lastSequence) throws IOException {
    writeFile(directory.resolve("data/sequencer-1"), NEW_ID, firstSequence, lastSequence);
  }

  private Path writeArchivedFile(long clusterId, int firstSequence, int lastSequence)
      throws IOException {
    Path file = writeFile(directory.resolve("scratch"), clusterId, firstSequence, lastSequence);
    Path archive = Files.createDirectories(directory.resolve("archive/sequencer-1"));
    return Files.move(
        file,
        archive.resolve(
            "audit-%015d-%d-%016x.record".formatted(firstSequence, Files.size(file), clusterId)));
  }

  /** Writes one block, whose entries have one record each. A day has ten entries. */
  private Path writeFile(Path target, long clusterId, int firstSequence, int lastSequence)
      throws IOException {
    BulkMessage entries = new BulkMessage();
    long digest = 0;
    for (int sequence = 1; sequence <= lastSequence; sequence++) {
      BatchWriter batch = new BatchWriter(1024);
      batch.beginBatch(sequence, getTimestampMicros(clusterId, sequence));
      if (closesDays && sequence % 10 == 0) {
        batch.beginRun(Sessions.SEQUENCER, sequence, /* oldestUnanswered= */ 0);
        int day = 1 + sequence / 10;
        ControlRecordEncoder.appendRecord(
            new ControlRecord.TradingDayChanged(day, day, day), batch);
      } else {
        batch.beginRun(/* sessionId= */ 1, sequence, /* oldestUnanswered= */ 0);
        batch.endRecord(RecordType.DEPOSIT);
      }
      digest = BatchDigest.chain(digest, sequence, 0, 0, batch.getBuffer(), 0, batch.getLength());
      Buffer entry = new Buffer(DecidedEntry.HEADER_BYTES + batch.getLength() + 1);
      new DecidedEntryHeaderEncoder()
          .wrap(entry, 0)
          .index(sequence)
          .digest(digest)
          .tradingDay(
              closesDays
                  ? TradingDays.fromEpochDay(1 + (sequence - 1) / 10)
                  : 1 + (sequence - 1) / 10)
          .recordCount(1)
          .payloadBytes(batch.getLength())
          .decisionBytes(1);
      entry.putBytes(DecidedEntry.HEADER_BYTES, batch.getBuffer(), 0, batch.getLength());
      entry.putByte(DecidedEntry.HEADER_BYTES + batch.getLength(), Reason.OK.code());
      if (sequence >= firstSequence) {
        entries.append(entry.byteArray());
      }
    }
    try (FileDisk disk = new FileDisk(Files.createDirectories(target))) {
      AuditAppender appender =
          new AuditAppender(AuditStore.open(disk, Long.MAX_VALUE), Long.MAX_VALUE);
      appender.appendBlock(entries);
      appender.completeFile();
    }
    return FileTrees.listFiles(target, "*.record").getFirst();
  }

  private static long getTimestampMicros(long clusterId, int sequence) {
    return sequence <= RESTORED_SEQUENCE ? 0 : clusterId;
  }
}

package dev.orderpipe.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.DecidedEntryHeaderEncoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.system.FileDisk;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.Placement;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.recorder.store.RecordAppender;
import dev.orderpipe.recorder.store.RecordStore;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster was restored at sequence number 15, and continues its predecessor's archive. */
class ArchivedHistoryTest {
  private static final long OLD_ID = 1;
  private static final long NEW_ID = 2;
  private static final int RESTORED_SEQUENCE = 15;

  @TempDir private Path directory;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOnlySharedRowsBeforeAGap(boolean isOfEarlierRelease) throws IOException {
    for (Path file : List.of(writeArchivedFile(OLD_ID, 1, 10), writeArchivedFile(OLD_ID, 16, 25))) {
      if (isOfEarlierRelease) {
        Files.move(file, Path.of(file.toString().replace("-0000000000000001.", ".")));
      }
    }
    writeOwnFile(31, 40);

    assertRows(IntStream.concat(IntStream.rangeClosed(1, 10), IntStream.rangeClosed(31, 40)));
  }

  @Test
  @ExpectedToFail(
      value = "no hash chain crosses the gap, and no file names the origin",
      withExceptions = AssertionError.class)
  void omitsLostRowsOfAnEarlierReleaseOnAMachineWithoutTheOrigin() throws IOException {
    Path file = writeArchivedFile(OLD_ID, 16, 25);
    Files.move(file, Path.of(file.toString().replace("-0000000000000001.", ".")));
    writeFile(directory.resolve("data/sequencer-1"), NEW_ID, 31, 40);

    assertRows(IntStream.rangeClosed(31, 40));
  }

  private void assertRows(IntStream expectedSequences) throws IOException {
    ClusterConfig config =
        ClusterConfig.createDefault(
            NEW_ID, 1, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1));
    LocalFiles files =
        LocalFiles.of(new Cluster(new ClusterDirectory(directory), config), 0, _ -> true);
    List<Integer> sequences = new ArrayList<>();
    try (WorkDirectory work = new WorkDirectory();
        RecordCursor cursor =
            new RecordCursor(
                () -> work.createDisks(files.listRecordFiles()),
                files.createOriginFilter(),
                _ -> {})) {
      for (DecidedEntry entry = cursor.nextRecord(); entry != null; entry = cursor.nextRecord()) {
        int sequence = (int) entry.getRecord().getSequence();
        assertThat(entry.getRecord().getTimestampMicros())
            .isEqualTo(getTimestampMicros(NEW_ID, sequence));
        sequences.add(sequence);
      }
    }
    assertThat(sequences).isEqualTo(expectedSequences.boxed().toList());
  }

  private void writeOwnFile(int firstSequence, int lastSequence) throws IOException {
    Path data = directory.resolve("data/sequencer-1");
    writeFile(data, NEW_ID, firstSequence, lastSequence);
    new RestoreOrigin(OLD_ID, RESTORED_SEQUENCE).writeFile(data);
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

  /** Writes one block, whose entries have one record each. */
  private static Path writeFile(Path target, long clusterId, int firstSequence, int lastSequence)
      throws IOException {
    BulkMessage entries = new BulkMessage();
    long digest = 0;
    for (int sequence = 1; sequence <= lastSequence; sequence++) {
      BatchWriter batch = new BatchWriter(1024);
      batch.beginBatch(sequence, getTimestampMicros(clusterId, sequence));
      batch.beginRun(/* sessionId= */ 1, sequence, /* oldestUnanswered= */ 0);
      batch.endRecord(RecordType.DEPOSIT);
      digest = BatchDigest.chain(digest, sequence, 0, 0, batch.getBuffer(), 0, batch.getLength());
      Buffer entry = new Buffer(DecidedEntry.HEADER_BYTES + batch.getLength() + 1);
      new DecidedEntryHeaderEncoder()
          .wrap(entry, 0)
          .index(sequence)
          .digest(digest)
          .recordCount(1)
          .payloadBytes(batch.getLength())
          .decisionBytes(1);
      entry.putBytes(DecidedEntry.HEADER_BYTES, batch.getBuffer(), 0, batch.getLength());
      if (sequence >= firstSequence) {
        entries.append(entry.byteArray());
      }
    }
    try (FileDisk disk = new FileDisk(Files.createDirectories(target))) {
      RecordAppender appender =
          new RecordAppender(RecordStore.open(disk, Long.MAX_VALUE), Long.MAX_VALUE);
      appender.appendBlock(entries);
      appender.completeFile();
    }
    return FileTrees.listFiles(target, "*.record").getFirst();
  }

  private static long getTimestampMicros(long clusterId, int sequence) {
    return sequence <= RESTORED_SEQUENCE ? 0 : clusterId;
  }
}

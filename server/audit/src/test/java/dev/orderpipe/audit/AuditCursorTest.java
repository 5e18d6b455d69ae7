package dev.orderpipe.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.audit.HistorySelection.UnprovedFiles;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.DecidedEntryHeaderEncoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.recorder.store.AuditAppender;
import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditCursorTest {
  private final List<String> warnings = new ArrayList<>();
  private final Set<Path> listedFiles = new HashSet<>();
  @TempDir private Path directory;

  @Test
  void followsFilesThatMoveToTheArchive() throws IOException {
    List<Path> files = writeFiles("data", 1, 4, /* maxFileBytes= */ 1);
    try (WorkDirectory work = new WorkDirectory();
        AuditCursor cursor = openCursor(work)) {
      Path archive = Files.createDirectory(directory.resolve("archive"));
      for (Path file : files.subList(0, 3)) {
        Files.move(file, archive.resolve(file.getFileName()));
      }

      assertThat(readSequences(cursor)).containsExactly(1L, 2L, 3L, 4L);
    }
  }

  /** The previous release left such a file after it had repaired the file that it appended to. */
  @Test
  void continuesInAnotherFileAtAFooterBetweenBlocks() throws IOException {
    Path repaired = writeFiles("data", 1, 2, Long.MAX_VALUE).getFirst();
    byte[] original = Files.readAllBytes(writeFiles("refill", 3, 4, Long.MAX_VALUE).getFirst());
    Files.write(repaired, new byte[1000], StandardOpenOption.APPEND);
    Files.write(repaired, original, StandardOpenOption.APPEND);

    try (WorkDirectory work = new WorkDirectory();
        AuditCursor cursor = openCursor(work)) {
      assertThat(readSequences(cursor)).containsExactly(1L, 2L, 3L, 4L);
    }
    assertThat(warnings).anyMatch(warning -> warning.contains("footer"));
  }

  @Test
  void takesAnotherCopyOfAnUnreadableFile() throws IOException {
    Path file = writeFiles("archive", 1, 2, Long.MAX_VALUE).getFirst();
    Files.createDirectories(directory.resolve("data").resolve(file.getFileName()));

    try (WorkDirectory work = new WorkDirectory();
        AuditCursor cursor = openCursor(work)) {
      assertThat(readSequences(cursor)).containsExactly(1L, 2L);
    }
  }

  @Test
  void provesTheChainAlthoughFilesMoveDuringEverySelection() throws IOException {
    List<Path> files = writeFiles("data", 1, 12, /* maxFileBytes= */ 1);
    Iterator<Path> movingFiles = files.subList(0, 10).iterator();
    Path archive = Files.createDirectory(directory.resolve("archive"));
    try (WorkDirectory work = new WorkDirectory()) {
      AuditCursor.FileLister lister =
          isArchived -> {
            List<Path> listed =
                FileTrees.listFiles(isArchived ? archive : directory.resolve("data"), "*.record");
            for (int count = 0; isArchived && count < 2 && movingFiles.hasNext(); count++) {
              Path file = movingFiles.next();
              Files.move(file, archive.resolve(file.getFileName()));
            }
            return List.of(work.createDisk(listed.stream().filter(listedFiles::add).toList()));
          };
      try (AuditCursor cursor =
          new AuditCursor(
              lister,
              new LoggedDigests(List.of(), warnings::add),
              UnprovedFiles.OWN,
              warnings::add)) {
        assertThat(readSequences(cursor)).hasSize(12);
        assertThat(cursor.getUnprovedRows()).isEmpty();
      }
    }
  }

  private AuditCursor openCursor(WorkDirectory work) throws IOException {
    return new AuditCursor(
        _ ->
            work.createDisks(
                FileTrees.listTree(directory).stream()
                    .filter(file -> file.toString().endsWith(AuditFile.SUFFIX))
                    .filter(listedFiles::add)
                    .map(List::of)
                    .toList()),
        new LoggedDigests(List.of(), warnings::add),
        UnprovedFiles.OWN,
        warnings::add);
  }

  private static List<Long> readSequences(AuditCursor cursor) throws IOException {
    List<Long> sequences = new ArrayList<>();
    for (DecidedEntry entry = cursor.nextRecord(); entry != null; entry = cursor.nextRecord()) {
      sequences.add(entry.getRecord().getSequence());
    }
    return sequences;
  }

  private List<Path> writeFiles(
      String directoryName, long firstSequence, long lastSequence, long maxFileBytes)
      throws IOException {
    Path path = Files.createDirectory(directory.resolve(directoryName));
    try (FileDisk disk = new FileDisk(path)) {
      AuditAppender appender =
          new AuditAppender(AuditStore.open(disk, Long.MAX_VALUE), maxFileBytes);
      for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
        appender.appendBlock(encodeEntry(sequence));
      }
      appender.completeFile();
    }
    return FileTrees.listFiles(path, "*" + AuditFile.SUFFIX);
  }

  private static BulkMessage encodeEntry(long sequence) {
    BatchWriter batch = new BatchWriter(1000);
    long digest = 0;
    for (long index = 1; index <= sequence; index++) {
      batch.beginBatch(index, 0);
      batch.beginRun(/* sessionId= */ 1, 0, 0);
      batch.endRecord(RecordType.CANCEL.getCode(), 0);
      digest = BatchDigest.chain(digest, index, 0, 0, batch.getBuffer(), 0, batch.getLength());
    }
    Buffer entry = new Buffer(DecidedEntry.HEADER_BYTES + batch.getLength() + 1);
    new DecidedEntryHeaderEncoder()
        .wrap(entry, 0)
        .index(sequence)
        .digest(digest)
        .recordCount(1)
        .payloadBytes(batch.getLength())
        .decisionBytes(1);
    entry.putBytes(DecidedEntry.HEADER_BYTES, batch.getBuffer(), 0, batch.getLength());
    BulkMessage message = new BulkMessage();
    message.append(entry.byteArray());
    return message;
  }
}

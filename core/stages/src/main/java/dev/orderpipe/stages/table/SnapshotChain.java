package dev.orderpipe.stages.table;

import dev.orderpipe.io.Environment;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pinned files of the tables' newest snapshot, oldest first: the fewest that include all {@link
 * Stripes}. A file holds its checkpoint number, its stripes, the number of tables, and each table's
 * part. Tables that a file lacks are empty. All methods block, and one thread at a time calls them.
 * See journal/incremental-snapshots.md.
 */
final class SnapshotChain {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotChain.class);

  private record Link(StoredFile file, long checkpointNumber, Stripes stripes) {}

  private final Environment environment;
  private final FileStore store;
  private final LongSupplier memoryLimit;
  private final List<LongTable> tables = new ArrayList<>();
  private final List<TableReader> readers = new ArrayList<>();
  private final List<TableWriter> writers = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();

  /** The snapshot whose rows are in the tables' memory before the load, if any. */
  private List<Link> preloadedLinks = List.of();

  SnapshotChain(Environment environment, FileStore store, LongSupplier memoryLimit) {
    this.memoryLimit = memoryLimit;
    this.environment = environment;
    this.store = store;
  }

  void addTable(LongTable table) {
    tables.add(table);
    BlockHashes blockHashes = new BlockHashes(table);
    readers.add(new TableReader(environment, table, blockHashes));
    writers.add(new TableWriter(table, blockHashes));
  }

  /** Reads the rows of {@code files}. After a failure, the next call reads a whole chain. */
  void preloadFiles(List<StoredFile> files) {
    try {
      if (!files.isEmpty()) {
        readSnapshot(files);
      }
    } catch (IOException e) {
      LOG.warn("Cannot preload the tables: {}", e.toString());
    }
  }

  /** Fills the tables from {@code files}, and returns the number of their checkpoint, or 0. */
  long loadFiles(List<StoredFile> files) throws IOException {
    readSnapshot(files);
    readers.forEach(TableReader::finishTable);
    writers.forEach(TableWriter::markLoaded);
    files.forEach(store::pin);
    links.addAll(preloadedLinks);
    return links.isEmpty() ? 0 : links.getLast().checkpointNumber();
  }

  /**
   * Saves and ends the tables' captures. Returns the snapshot's files, each pinned once more.
   *
   * @throws CorruptFileException if the captured rows do not add up to {@code contentHash}
   */
  List<StoredFile> appendFile(long checkpointNumber, long contentHash) throws IOException {
    try {
      Stripes stripes = collectChangesAndSelectStripes(checkpointNumber);
      links.add(writeFile(checkpointNumber, stripes, contentHash));
    } finally {
      tables.forEach(table -> table.getCapture().end());
    }
    writers.forEach(TableWriter::markSaved);
    int firstRequired = links.size();
    for (Stripes stripes = new Stripes(); !stripes.containsAll(); ) {
      stripes.addAll(links.get(--firstRequired).stripes());
    }
    releaseLinks(links.subList(0, firstRequired));
    List<StoredFile> files = links.stream().map(Link::file).toList();
    files.forEach(store::pin);
    return files;
  }

  void releaseFiles() {
    releaseLinks(links);
  }

  /** If {@code files} include the newest preloaded file, it reads only the later ones. */
  private void readSnapshot(List<StoredFile> files) throws IOException {
    List<Link> previousLinks = preloadedLinks;
    int preloadedCount =
        previousLinks.isEmpty() ? 0 : files.indexOf(previousLinks.getLast().file()) + 1;
    List<Link> readLinks = new ArrayList<>();
    for (StoredFile file : files.subList(0, preloadedCount)) {
      readLinks.add(skipFile(file));
    }
    preloadedLinks = List.of();
    if (preloadedCount == 0) {
      readers.forEach(TableReader::forgetRows);
    }
    readLinks.addAll(readFiles(files.subList(preloadedCount, files.size()), readers));
    readers.forEach(TableReader::deriveState);
    preloadedLinks = readLinks;
  }

  /** A chain that has lost a corrupt file is replaced as a whole. */
  private Stripes collectChangesAndSelectStripes(long checkpointNumber) {
    long changedSize = 0;
    long totalSize = 0;
    for (TableWriter writer : writers) {
      changedSize += writer.collectChanges();
      totalSize += writer.getTotalSize();
    }
    if (links.isEmpty() || !links.stream().map(Link::file).allMatch(store::contains)) {
      return Stripes.selectAll();
    }
    return Stripes.selectStripes(
        links.getLast().checkpointNumber(), checkpointNumber, changedSize, totalSize);
  }

  private Link writeFile(long checkpointNumber, Stripes stripes, long contentHash)
      throws IOException {
    try (StoredFileWriter file = store.createWriter("risk/" + checkpointNumber)) {
      ChunkWriter output = new ChunkWriter(file);
      output.writeLong(checkpointNumber);
      stripes.writeStripes(output);
      output.writeLong(writers.size());
      long writtenHash = 0;
      for (TableWriter writer : writers) {
        writtenHash += writer.writeTable(stripes, output);
      }
      if (writtenHash != contentHash) {
        throw new CorruptFileException("snapshot", "the rows differ from the state hash");
      }
      return new Link(file.finish(), checkpointNumber, stripes);
    }
  }

  /** A replica that skipped a checkpoint has reached the same rows through another file. */
  private Link skipFile(StoredFile file) throws IOException {
    for (Link link : preloadedLinks) {
      if (link.file().equals(file)) {
        return link;
      }
    }
    return readFiles(List.of(file), List.of()).getFirst();
  }

  private List<Link> readFiles(List<StoredFile> files, List<TableReader> readers)
      throws IOException {
    if (files.isEmpty()) {
      return List.of();
    }
    List<StoredFileReader> streams = new ArrayList<>();
    try {
      List<Link> readLinks = new ArrayList<>();
      List<Long> tableCounts = new ArrayList<>();
      for (StoredFile file : files) {
        StoredFileReader stream = store.openReader(file);
        streams.add(stream);
        readLinks.add(new Link(file, stream.readLong(), Stripes.readStripes(stream)));
        tableCounts.add(stream.readLong());
        ChunkReader.checkContent(stream, tableCounts.getLast() <= tables.size());
      }
      long maxBytes = memoryLimit.getAsLong();
      long requiredBytes = 0;
      for (int tableId = 0; tableId < readers.size(); tableId++) {
        LongTable table = tables.get(tableId);
        List<StoredFileReader> inputs = selectInputs(streams, tableCounts, tableId);
        ChunkReader input = new ChunkReader(inputs, table.getColumnCount());
        requiredBytes += table.computeLoadedBytes(input.getSummary().rowCount());
        if (requiredBytes > maxBytes) {
          input.skipChunks();
        } else if (!inputs.isEmpty()) {
          readers.get(tableId).readRows(input, files.stream().mapToLong(StoredFile::length).sum());
        }
      }
      // A corrupt count must not pass for a lack of memory.
      for (StoredFileReader stream : streams) {
        stream.verifyToEnd();
      }
      if (requiredBytes > maxBytes) {
        throw new InsufficientMemoryException(requiredBytes, maxBytes);
      }
      return readLinks;
    } finally {
      for (StoredFileReader stream : streams) {
        stream.close();
      }
    }
  }

  private static List<StoredFileReader> selectInputs(
      List<StoredFileReader> inputs, List<Long> tableCounts, int tableId) {
    return IntStream.range(0, inputs.size())
        .filter(i -> tableId < tableCounts.get(i))
        .mapToObj(inputs::get)
        .toList();
  }

  private void releaseLinks(List<Link> released) {
    released.forEach(link -> store.unpin(link.file()));
    released.clear();
  }
}

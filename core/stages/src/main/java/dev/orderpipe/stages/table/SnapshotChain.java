package dev.orderpipe.stages.table;

import dev.orderpipe.io.Environment;
import dev.orderpipe.replica.stage.InsufficientMemoryException;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pinned files of the tables' newest snapshot, oldest first: the fewest that include all {@link
 * Stripes}. A file holds its checkpoint number, its stripes, and each table's part. All methods
 * block, and one thread at a time calls them. See journal/incremental-snapshots.md.
 */
final class SnapshotChain {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotChain.class);

  private record Link(StoredFile file, long checkpointNumber, int stripes) {}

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
    readers.add(new TableReader(environment, table));
    writers.add(new TableWriter(table));
  }

  /** Reads the rows of {@code files}. After a failure, {@link #loadFiles} overwrites them all. */
  void preloadFiles(List<StoredFile> files) {
    try {
      preloadedLinks = readFiles(files, readers);
    } catch (IOException e) {
      LOG.warn("Cannot preload the tables: {}", e.toString());
    }
  }

  /**
   * Fills the tables from {@code files}, and returns the number of their checkpoint. If they
   * include the newest preloaded file, only the rows of the later ones are read.
   */
  long loadFiles(List<StoredFile> files) throws IOException {
    int preloadedCount =
        preloadedLinks.isEmpty() ? 0 : files.indexOf(preloadedLinks.getLast().file()) + 1;
    List<Link> loadedLinks = new ArrayList<>();
    for (StoredFile file : files.subList(0, preloadedCount)) {
      loadedLinks.add(skipFile(file));
    }
    loadedLinks.addAll(readFiles(files.subList(preloadedCount, files.size()), readers));
    for (int i = 0; i < tables.size(); i++) {
      writers.get(i).setSegmentHashes(readers.get(i).finishTable());
    }
    files.forEach(store::pin);
    links.addAll(loadedLinks);
    return links.getLast().checkpointNumber();
  }

  /** Saves and ends the tables' captures. Returns the snapshot's files, each pinned once more. */
  List<StoredFile> appendFile(long checkpointNumber) throws IOException {
    try {
      links.add(writeFile(checkpointNumber, collectChangesAndSelectStripes(checkpointNumber)));
    } finally {
      tables.forEach(table -> table.getCapture().end());
    }
    writers.forEach(TableWriter::markSaved);
    int firstRequired = links.size();
    for (int stripes = 0; stripes != Stripes.ALL; ) {
      stripes |= links.get(--firstRequired).stripes();
    }
    releaseLinks(links.subList(0, firstRequired));
    List<StoredFile> files = links.stream().map(Link::file).toList();
    files.forEach(store::pin);
    return files;
  }

  void releaseFiles() {
    releaseLinks(links);
  }

  /** A chain that has lost a corrupt file is replaced as a whole. */
  private int collectChangesAndSelectStripes(long checkpointNumber) {
    long changedSize = 0;
    long totalSize = 0;
    for (TableWriter writer : writers) {
      changedSize += writer.collectChanges();
      totalSize += writer.getTotalSize();
    }
    if (links.isEmpty() || !links.stream().map(Link::file).allMatch(store::contains)) {
      return Stripes.ALL;
    }
    return Stripes.selectStripes(checkpointNumber, changedSize, totalSize)
        | Stripes.getDueStripes(links.getLast().checkpointNumber(), checkpointNumber);
  }

  private Link writeFile(long checkpointNumber, int stripes) throws IOException {
    try (StoredFileWriter file = store.createWriter("tables/" + checkpointNumber)) {
      PackedLongWriter output = new PackedLongWriter(file);
      output.writeLong(checkpointNumber);
      output.writeLong(stripes);
      for (TableWriter writer : writers) {
        writer.writeTable(stripes, output);
      }
      output.flush();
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
      List<PackedLongReader> inputs = new ArrayList<>();
      List<Link> readLinks = new ArrayList<>();
      for (StoredFile file : files) {
        streams.add(store.openReader(file));
        inputs.add(new PackedLongReader(streams.getLast()));
        readLinks.add(
            new Link(file, inputs.getLast().readLong(), (int) inputs.getLast().readLong()));
      }
      long maxBytes = memoryLimit.getAsLong();
      long requiredBytes = 0;
      for (TableReader reader : readers) {
        requiredBytes += reader.readCounts(inputs);
        if (requiredBytes <= maxBytes) {
          reader.readRows(inputs, files.stream().mapToLong(StoredFile::length).sum());
        } else {
          reader.skipRows(inputs);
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

  private void releaseLinks(List<Link> released) {
    released.forEach(link -> store.unpin(link.file()));
    released.clear();
  }
}

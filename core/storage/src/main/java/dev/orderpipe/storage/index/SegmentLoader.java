package dev.orderpipe.storage.index;

import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.FileScope;
import dev.orderpipe.storage.block.FileSeries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads segments into memory, some of them before their snapshot is known. Blocking. */
final class SegmentLoader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLoader.class);

  /** In descending order of priority. Their files are closed, so they can be deleted meanwhile. */
  private final SequencedMap<StoredFile, Segment> preloadedSegments = new LinkedHashMap<>();

  private final FileScope files;
  private final IndexLayout layout;
  private final SegmentPool pool;

  SegmentLoader(FileScope files, IndexLayout layout, SegmentPool pool) {
    this.files = files;
    this.layout = layout;
    this.pool = pool;
  }

  /** Stops at an unreadable file, which the snapshot that is then loaded may not need. */
  void preloadSegments(List<StoredFile> snapshot) {
    try {
      for (int tableId : IndexFileNames.listTableIds(snapshot).reversed()) {
        for (int level = 0; level <= Locator.MAX_LEVEL; level++) {
          preloadSeries(
              new FileSeries(snapshot, new IndexFileNames(tableId).getSegmentPrefix(level)));
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot preload the locators: {}", e.toString());
    }
  }

  void releaseSegmentsNotIn(List<StoredFile> snapshot) {
    Set<StoredFile> requiredFiles = new HashSet<>(snapshot);
    for (StoredFile file : List.copyOf(preloadedSegments.keySet())) {
      if (!requiredFiles.contains(file)) {
        pool.releaseMemory(Objects.requireNonNull(preloadedSegments.remove(file)));
      }
    }
  }

  /** Opens a segment, which gets memory in preference to those that are loaded later. */
  Segment loadSegment(StoredFile storedFile) throws IOException {
    BlockFile file = openFile(storedFile);
    Segment preloaded = preloadedSegments.remove(storedFile);
    if (preloaded != null) {
      return new Segment(preloaded.getMemory(), file);
    }
    if (pool.getAvailableCount() <= 0 && !preloadedSegments.isEmpty()) {
      pool.releaseMemory(Objects.requireNonNull(preloadedSegments.pollLastEntry()).getValue());
    }
    return pool.getAvailableCount() > 0
        ? Segment.load(layout, file, pool.takeBuffer())
        : new Segment(null, file);
  }

  private void preloadSeries(FileSeries series) throws IOException {
    for (long number : series.getNumbers().reversed()) {
      if (pool.getAvailableCount() > 0) {
        preloadSegment(series.getFile(number));
      }
    }
  }

  private void preloadSegment(StoredFile storedFile) throws IOException {
    ByteBuffer memory = pool.takeBuffer();
    try (BlockFile file = openFile(storedFile)) {
      Segment.load(layout, file, memory);
    } catch (IOException e) {
      pool.releaseMemory(new Segment(memory, null));
      throw e;
    }
    preloadedSegments.put(storedFile, new Segment(memory, null));
  }

  private BlockFile openFile(StoredFile file) throws IOException {
    return BlockFile.open(files, file, layout.getSegmentBlockCount());
  }
}

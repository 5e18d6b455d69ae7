package dev.orderpipe.migration.index;

import dev.orderpipe.migration.block.BlockFile;
import dev.orderpipe.migration.block.FileSeries;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads one day's locators from a snapshot. Blocking. */
final class LocatorLoader {
  private final IndexContext context;
  private final IndexFileNames names;
  private final List<FileSeries> seriesByLevel = new ArrayList<>();

  LocatorLoader(IndexContext context, IndexFileNames names, List<StoredFile> snapshot)
      throws CorruptFileException {
    this.context = context;
    this.names = names;
    for (int level = 0; level <= Locator.MAX_LEVEL; level++) {
      seriesByLevel.add(new FileSeries(snapshot, names.getSegmentPrefix(level)));
    }
  }

  /**
   * Returns locators that cover exactly the first {@code runCount} runs. The newest, which are the
   * smallest, get memory first.
   */
  List<Locator> load(int runCount) throws IOException {
    List<Locator> locators = new ArrayList<>();
    for (int endRun = runCount; endRun > 0; endRun = locators.getLast().getRuns().first()) {
      locators.add(loadLocator(findRangeEndingAt(endRun)));
    }
    return locators;
  }

  private RunRange findRangeEndingAt(int endRun) throws CorruptFileException {
    int maxLevel = Math.min(Locator.MAX_LEVEL, Integer.numberOfTrailingZeros(endRun));
    for (int level = 0; level <= maxLevel; level++) {
      if (seriesByLevel.get(level).getNumbers().contains(endRun - 1L)) {
        return new RunRange(endRun - (1 << level), level);
      }
    }
    throw new CorruptFileException(
        names.getRunPrefix() + (endRun - 1), "the snapshot lists no locator for it");
  }

  private Locator loadLocator(RunRange runs) throws IOException {

    Locator locator = new Locator(names, runs);
    for (int i = 0; i < runs.getCount(); i++) {
      StoredFile storedFile = seriesByLevel.get(runs.level()).getFile(runs.first() + i);
      locator.setSegment(i, loadSegment(storedFile));
    }
    return locator;
  }

  /** Opens a segment, which gets memory in preference to those that are loaded later. */
  private Segment loadSegment(StoredFile storedFile) throws IOException {
    BlockFile file =
        BlockFile.open(
            context.runtime().getFiles(), storedFile, context.layout().getSegmentBlockCount());
    return context.segmentPool().getAvailableCount() > 0
        ? Segment.load(context.layout(), file, context.segmentPool().takeBuffer())
        : new Segment(null, file);
  }
}

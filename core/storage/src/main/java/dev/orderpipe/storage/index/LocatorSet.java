package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.BlockFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The locators that together cover a table's run files. Siblings are merged like the carries of a
 * binary counter, so a lookup probes about as many locators as the run count has one-bits.
 */
final class LocatorSet {
  private static final Comparator<Locator> BY_LEVEL =
      Comparator.comparingInt(locator -> locator.getRuns().level());
  private static final Comparator<LocatorMerge> BY_OUTPUT_LEVEL =
      Comparator.comparing(LocatorMerge::getOutput, BY_LEVEL);

  private final IndexLayout layout;
  private final FilterCoverage filterCoverage;

  /** In ascending order of level, including the inputs and outputs of {@link #merges}. */
  private final List<Locator> locators = new ArrayList<>();

  private final List<LocatorMerge> merges = new ArrayList<>();
  private int runCount;

  /** The keys searched in this table. It is halved at each flush of any table. */
  private long searchCount;

  LocatorSet(IndexLayout layout, FilterCoverage filterCoverage) {
    this.layout = layout;
    this.filterCoverage = filterCoverage;
  }

  FilterCoverage getFilterCoverage() {
    return filterCoverage;
  }

  /** Returns the locators in ascending order of level. */
  List<Locator> getLocators() {
    return locators;
  }

  int getRunCount() {
    return runCount;
  }

  /** Returns the number of leading runs that are merged into locators of at least {@code level}. */
  int countRunsFromLevel(int level) {
    int count = runCount;
    for (Locator locator : locators) {
      if (locator.getRuns().level() < level) {
        count = Math.min(count, locator.getRuns().first());
      }
    }
    return count;
  }

  void countSearches(int keyCount) {
    searchCount += keyCount;
  }

  void decaySearchCount() {
    searchCount /= 2;
  }

  /** Returns how many file reads the memory of one segment has recently saved. */
  double getSearchesPerSegment() {
    return (double) searchCount / Math.max(1, runCount);
  }

  Locator getSmallestLocatorFrom(int firstRun) {
    return locators.stream()
        .filter(locator -> locator.getRuns().first() == firstRun)
        .findFirst()
        .orElseThrow();
  }

  /** Adds a locator that has all its segments, each with a file. */
  void add(Locator locator) {
    runCount += locator.getRuns().getCount();
    locator.retainSegmentFiles();
    insertLocator(locator);
    mergeWithSibling(locator);
  }

  /** Returns the merge that removes a locator with the least work, or null if there is none. */
  @Nullable LocatorMerge getSmallestMerge() {
    return merges.isEmpty() ? null : merges.getFirst();
  }

  /** Removes the inputs of a complete {@code merge}, and returns the files to close. */
  List<BlockFile> finishMerge(LocatorMerge merge) {
    List<BlockFile> obsoleteFiles = merge.transferSnapshotFiles();
    merges.remove(merge);
    locators.removeAll(merge.getInputs());
    mergeWithSibling(merge.getOutput());
    return obsoleteFiles;
  }

  List<BlockFile> listSnapshotFiles() {
    List<BlockFile> files = new ArrayList<>();
    for (Locator locator : locators) {
      files.addAll(locator.getSnapshotFiles());
    }
    return files;
  }

  private void mergeWithSibling(Locator locator) {
    Locator sibling = findCompleteSibling(locator);
    if (sibling != null && locator.getRuns().level() < Locator.MAX_LEVEL) {
      LocatorMerge merge =
          sibling.getRuns().first() < locator.getRuns().first()
              ? new LocatorMerge(layout, sibling, locator)
              : new LocatorMerge(layout, locator, sibling);
      merges.add(merge);
      merges.sort(BY_OUTPUT_LEVEL);
      insertLocator(merge.getOutput());
    }
  }

  private @Nullable Locator findCompleteSibling(Locator locator) {
    for (Locator other : locators) {
      if (other.getRuns().isSiblingOf(locator.getRuns()) && !other.getSnapshotFiles().isEmpty()) {
        return other;
      }
    }
    return null;
  }

  private void insertLocator(Locator locator) {
    locators.add(locator);
    locators.sort(BY_LEVEL);
  }
}

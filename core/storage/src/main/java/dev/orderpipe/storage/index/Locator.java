package dev.orderpipe.storage.index;

import dev.orderpipe.storage.block.BlockFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Maps key prefixes to run numbers, for a {@link RunRange}. It has as many segments as runs. While
 * two locators are merged, each key range is present either in both of them or in the merged
 * locator.
 */
final class Locator {
  /** At this level, run offsets fill the whole remainder. */
  static final int MAX_LEVEL = LocatorBlock.REMAINDER_BITS;

  /** Writing only every third level saves disk writes; a load repeats the merges in between. */
  private static final int PERSISTENT_LEVEL_INTERVAL = 3;

  private final IndexFileNames names;
  private final RunRange runs;
  private final int level;
  private final @Nullable Segment[] segments;

  /** The retained files from which a load rebuilds this locator. Empty until it is complete. */
  private final List<BlockFile> snapshotFiles = new ArrayList<>();

  Locator(IndexFileNames names, RunRange runs) {
    this.names = names;
    this.runs = runs;
    level = runs.level();
    segments = new Segment[runs.getCount()];
  }

  /** Returns an empty locator for the runs of this one and its sibling. */
  Locator createParent() {
    return new Locator(names, runs.getParent());
  }

  RunRange getRuns() {
    return runs;
  }

  boolean isPersistent() {
    return level % PERSISTENT_LEVEL_INTERVAL == 0;
  }

  String getSegmentName(int segmentIndex) {
    return names.getSegmentPrefix(level) + (runs.first() + segmentIndex);
  }

  Segment getSegment(int segmentIndex) {
    return Objects.requireNonNull(segments[segmentIndex]);
  }

  /** Returns null if the segment's key range is in another locator of a merge. */
  @Nullable Segment findSegment(int segmentIndex) {
    return segments[segmentIndex];
  }

  void setSegment(int segmentIndex, @Nullable Segment segment) {
    segments[segmentIndex] = segment;
  }

  List<Segment> listSegments() {
    return Arrays.stream(segments).filter(Objects::nonNull).toList();
  }

  /** Returns the index of a segment that is in memory, or that is evicted, or -1. */
  int findSegmentIndex(boolean isResident) {
    for (int i = 0; i < segments.length; i++) {
      Segment segment = segments[i];
      if (segment != null && (segment.getMemory() != null) == isResident) {
        return i;
      }
    }
    return -1;
  }

  List<BlockFile> getSnapshotFiles() {
    return snapshotFiles;
  }

  /** Makes the files of all segments the snapshot files. */
  void retainSegmentFiles() {
    for (int i = 0; i < segments.length; i++) {
      snapshotFiles.add(getSegment(i).getFile().retain());
    }
  }
}

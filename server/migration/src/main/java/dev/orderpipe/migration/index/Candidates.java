package dev.orderpipe.migration.index;

import dev.orderpipe.migration.block.BlockFile;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** What memory tells about a key's location: runs that may hold it, and segments left to read. */
final class Candidates {
  private final IntArrayList runs = new IntArrayList();
  private final List<BlockFile> segmentFiles = new ArrayList<>();
  private final List<RunRange> segmentRanges = new ArrayList<>();

  void clear() {
    runs.clear();
    segmentFiles.clear();
    segmentRanges.clear();
  }

  void copyFrom(Candidates source) {
    clear();
    runs.addAll(source.runs);
    for (int i = 0; i < source.segmentFiles.size(); i++) {
      addEvictedSegment(source.segmentRanges.get(i), source.segmentFiles.get(i));
    }
  }

  void addEvictedSegment(RunRange range, BlockFile file) {
    segmentRanges.add(range);
    segmentFiles.add(file);
  }

  IntArrayList getRuns() {
    return runs;
  }

  List<BlockFile> getSegmentFiles() {
    return segmentFiles;
  }

  RunRange getSegmentRange(int index) {
    return segmentRanges.get(index);
  }
}

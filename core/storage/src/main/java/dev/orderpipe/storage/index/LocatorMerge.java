package dev.orderpipe.storage.index;

import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.FileScope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The merge of two sibling locators into their parent, one key range per step. A step therefore
 * takes milliseconds and two spare buffers, however large the locators are.
 */
final class LocatorMerge {
  private final IndexLayout layout;
  private final Locator older;
  private final Locator newer;
  private final Locator output;
  private final SegmentMerger merger;
  private int stepCount;

  LocatorMerge(IndexLayout layout, Locator older, Locator newer) {
    this.layout = layout;
    this.older = older;
    this.newer = newer;
    output = older.createParent();
    merger = new SegmentMerger(layout, older.getRuns().level());
  }

  List<Locator> getInputs() {
    return List.of(older, newer);
  }

  Locator getOutput() {
    return output;
  }

  boolean isComplete() {
    return stepCount == older.getRuns().getCount();
  }

  /** Returns the task that computes the next two segments of the output. */
  Worker.Task<List<Segment>> createStep(FileScope files, SegmentPool pool, WorkSlicer slicer) {
    Segment olderSegment = older.getSegment(stepCount);
    Segment newerSegment = newer.getSegment(stepCount);
    ByteBuffer lowerMemory = pool.takeBuffer();
    ByteBuffer upperMemory = pool.takeBuffer();
    int lowerIndex = 2 * stepCount;
    return () -> {
      List<Segment> merged =
          merger.merge(olderSegment, newerSegment, lowerMemory, upperMemory, slicer);
      if (!output.isPersistent()) {
        return merged;
      }
      return List.of(
          merged.getFirst().persist(files, layout, output.getSegmentName(lowerIndex)),
          merged.getLast().persist(files, layout, output.getSegmentName(lowerIndex + 1)));
    };
  }

  /** Installs the result of a step, and returns the segments that it replaces. */
  List<Segment> completeStep(List<Segment> merged) {
    List<Segment> replaced = List.of(older.getSegment(stepCount), newer.getSegment(stepCount));
    older.setSegment(stepCount, null);
    newer.setSegment(stepCount, null);
    output.setSegment(2 * stepCount, merged.getFirst());
    output.setSegment(2 * stepCount + 1, merged.getLast());
    stepCount++;
    return replaced;
  }

  /** Gives the complete output its snapshot files, and returns those that became obsolete. */
  List<BlockFile> transferSnapshotFiles() {
    List<BlockFile> inputFiles = new ArrayList<>(older.getSnapshotFiles());
    inputFiles.addAll(newer.getSnapshotFiles());
    if (output.isPersistent()) {
      output.retainSegmentFiles();
      return inputFiles;
    }
    output.getSnapshotFiles().addAll(inputFiles);
    return List.of();
  }
}

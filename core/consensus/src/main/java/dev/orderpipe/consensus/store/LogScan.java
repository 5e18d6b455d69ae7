package dev.orderpipe.consensus.store;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.store.codec.FrameHeaderDecoder;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.IOException;
import java.util.NavigableSet;

/**
 * Reads the log at start-up: the intact frames from the resume point onwards, and then every later
 * frame header, to tell a torn write from corruption. Blocking; it changes nothing on the disk.
 */
final class LogScan {
  private final Disk disk;
  private final NavigableSet<Long> segmentNumbers;
  private final EntryCache cache;
  private final ExtentIndex extents;
  private LogPosition end;
  private long commitIndex;
  private long highestFrameNumber;
  private long highestIndex;
  private long acknowledgedFrameNumber;

  /** Unlike a torn write, an unreadable block after the end may hold acknowledged entries. */
  private boolean hasUnreadableTail;

  LogScan(Disk disk, StoreSettings settings, BaseFile baseFile) throws IOException {
    this.disk = disk;
    segmentNumbers = SegmentNames.listNumbers(disk);
    cache = new EntryCache(settings);
    extents = new ExtentIndex(settings, baseFile.skippedExtents());
    end = baseFile.resumePoint().start();
    commitIndex = baseFile.resumePoint().snapshot().getIndex();
    cache.reset(end.index(), end.digest());
    readIntactFrames(end.segmentNumber(), end.segmentOffset());
    for (long number = end.segmentNumber(); number == end.segmentNumber(); number++) {
      readIntactFrames(number + 1, 0);
    }
    highestFrameNumber = end.frameNumber();
    for (long number : segmentNumbers.tailSet(end.segmentNumber())) {
      readLaterHeaders(number, number == end.segmentNumber() ? end.segmentOffset() : 0);
    }
  }

  EntryCache getCache() {
    return cache;
  }

  ExtentIndex getExtents() {
    return extents;
  }

  /** Returns the end of the last intact frame. */
  LogPosition getEnd() {
    return end;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getHighestFrameNumber() {
    return highestFrameNumber;
  }

  /**
   * Returns an upper bound of the log before it was damaged, or {@link LogRank#NONE} if neither
   * {@code vote} nor a later frame states that a frame after the last intact one was durable.
   */
  LogRank getLostRank(Vote vote) {
    if (hasUnreadableTail
        || vote.durableFrameNumber() > highestFrameNumber
        || commitIndex > Math.max(end.index(), highestIndex)) {
      return new LogRank(vote.logView(), Long.MAX_VALUE);
    }
    long durableFrameNumber = Math.max(acknowledgedFrameNumber, vote.durableFrameNumber());
    return durableFrameNumber > end.frameNumber() || commitIndex > end.index()
        ? new LogRank(vote.logView(), highestIndex)
        : LogRank.NONE;
  }

  /** Continues after {@code snapshot}, because the intact frames end before it. */
  void restartAfter(Snapshot snapshot) {
    highestFrameNumber++;
    end = end.restartAfter(snapshot, highestFrameNumber);
    cache.reset(end.index(), end.digest());
    extents.clear();
  }

  /** A killed process can leave writes that are readable but not durable. */
  void syncLastSegments(int count) throws IOException {
    for (long number :
        segmentNumbers.subSet(end.segmentNumber() - count, false, end.segmentNumber(), true)) {
      try (DiskFile file = disk.open(SegmentNames.getName(number), Disk.Mode.WRITE)) {
        file.sync();
      }
    }
    disk.syncDirectory();
  }

  private void readIntactFrames(long segmentNumber, int offset) throws IOException {
    if (!segmentNumbers.contains(segmentNumber)) {
      return;
    }
    try (SegmentReader reader = new SegmentReader(disk, segmentNumber)) {
      Frame frame = reader.readFrame(offset);
      while (frame != null && continuesLog(frame)) {
        applyFrame(frame);
        frame = reader.readFrame(end.segmentOffset());
      }
    }
  }

  /** The checksums also link across an installed snapshot, of which an outdated base is unaware. */
  private boolean continuesLog(Frame frame) {
    FrameHeaderDecoder header = frame.getHeader();
    return frame.isSuccessorOf(end)
        && cache.containsDigest(header.previousIndex(), header.previousDigest());
  }

  private void applyFrame(Frame frame) {
    cache.truncateAfter(frame.getHeader().previousIndex());
    for (EntryCursor entries = frame.getEntries(); entries.hasEntry(); entries.advance()) {
      cache.appendCopy(entries.getEntry());
    }
    extents.addFrame(frame);
    commitIndex = Math.max(commitIndex, frame.getHeader().commitIndex());
    end = frame.getEnd();
    check(cache.getDigest(end.index()) == end.digest(), "linked frames form one hash chain");
  }

  private void readLaterHeaders(long segmentNumber, int offset) throws IOException {
    try (SegmentReader reader = new SegmentReader(disk, segmentNumber)) {
      FrameHeaderDecoder header = reader.findHeader(offset);
      while (header != null) {
        if (header.frameNumber() > end.frameNumber()) {
          highestFrameNumber = Math.max(highestFrameNumber, header.frameNumber());
          highestIndex = Math.max(highestIndex, header.lastIndex());
          acknowledgedFrameNumber = Math.max(acknowledgedFrameNumber, header.durableFrameNumber());
        }
        header = reader.findHeader(header.segmentOffset() + Disk.BLOCK_SIZE);
      }
      hasUnreadableTail |= reader.hasUnreadableBlock();
    }
  }
}

package dev.orderpipe.consensus.store;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.consensus.store.codec.FrameHeaderEncoder;
import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Appends the cache's new entries to the segments. Every frame starts at a new block, and a
 * truncation is a frame too, so no durable block is ever written again.
 */
final class FrameWriter implements AutoCloseable {
  /**
   * After this time without a write, an empty frame records the commit index and that the last
   * frame is durable. Corruption of that frame is then distinguishable from a torn write.
   */
  private static final long IDLE_FRAME_DELAY_NS = 100_000_000;

  private final FrameHeaderEncoder encoder = new FrameHeaderEncoder();
  private final Deque<FrameWrite> idleWrites = new ArrayDeque<>();
  private final Deque<FrameWrite> activeWrites = new ArrayDeque<>();
  private final StoreSettings settings;
  private final EntryCache cache;
  private final ExtentIndex extents;
  private final SegmentFilePool segments;
  private final WriteMetrics metrics;
  private @Nullable DiskFile segment;
  private long segmentNumber;
  private int segmentOffset;
  private long frameNumber;
  private long checksum;
  private long submittedIndex;
  private long submittedCommitIndex;
  private long durableIndex;
  private long durableFrameNumber;
  private long nowNs;
  private long lastStartNs;
  private boolean lastFrameEmpty;

  /** Initially true: the first frame supersedes whatever follows the intact log on disk. */
  private boolean frameRequired = true;

  FrameWriter(
      Environment environment, StoreSettings settings, LogScan scan, SegmentFilePool segments) {
    this.settings = settings;
    this.segments = segments;
    cache = scan.getCache();
    extents = scan.getExtents();
    metrics = new WriteMetrics(environment.getMetrics());
    for (int i = 0; i < settings.maxWritesInFlight(); i++) {
      AsyncWriter writer =
          environment.createAsyncWriter("log-writer-" + i, settings.maxFrameBytes());
      idleWrites.add(new FrameWrite(writer, settings.maxFrameBytes()));
    }
    moveTo(scan.getEnd());
    frameNumber = scan.getHighestFrameNumber();
  }

  /** Requires that no write is in flight. */
  void moveTo(LogPosition position) {
    segmentNumber = position.segmentNumber();
    segmentOffset = position.segmentOffset();
    segment = segments.acquireSegment(segmentNumber);
    frameNumber = position.frameNumber();
    durableFrameNumber = frameNumber;
    checksum = position.checksum();
    submittedIndex = position.index();
    durableIndex = submittedIndex;
  }

  LogPosition getEnd() {
    return new LogPosition(
        segmentNumber,
        segmentOffset,
        frameNumber,
        checksum,
        submittedIndex,
        cache.getDigest(submittedIndex));
  }

  int getSegmentOffset() {
    return segmentOffset;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getDurableFrameNumber() {
    return durableFrameNumber;
  }

  /** Returns the number of the frame with which all truncations so far are durable. */
  long getTruncationFrameNumber() {
    return frameRequired ? frameNumber + 1 : frameNumber;
  }

  /** Returns the number of writes in flight, plus 1 if another one is waiting to start. */
  int getPendingWriteCount() {
    return activeWrites.size() + (hasBacklog() ? 1 : 0);
  }

  void truncateAfter(long index) {
    frameRequired |= index < submittedIndex;
    submittedIndex = Math.min(submittedIndex, index);
    durableIndex = Math.min(durableIndex, index);
    activeWrites.forEach(write -> write.truncateAfter(index));
  }

  /** Accounts for completed writes in the order of their submission, and returns their count. */
  int pollCompletions(long nowNs) {
    this.nowNs = nowNs;
    int count = 0;
    for (; !activeWrites.isEmpty() && activeWrites.getFirst().isCompleted(); count++) {
      finishWrite(activeWrites.removeFirst());
    }
    return count;
  }

  void flush(long commitIndex) {
    if (nowNs - lastStartNs >= IDLE_FRAME_DELAY_NS && activeWrites.isEmpty()) {
      frameRequired |= !lastFrameEmpty || submittedCommitIndex < commitIndex;
    }
    while (hasBacklog() && !idleWrites.isEmpty() && reserveFrame()) {
      FrameWrite write = idleWrites.removeFirst();
      encodeFrame(write, commitIndex);
      activeWrites.addLast(write);
      lastStartNs = nowNs;
      write.start(requireNonNull(segment), nowNs);
    }
  }

  @Override
  public void close() {
    idleWrites.forEach(FrameWrite::close);
    activeWrites.forEach(FrameWrite::close);
  }

  private boolean hasBacklog() {
    return frameRequired || submittedIndex < cache.getLastIndex();
  }

  private boolean reserveFrame() {
    if (segmentOffset + settings.maxFrameBytes() > settings.segmentBytes()) {
      DiskFile nextSegment = segments.acquireSegment(segmentNumber + 1);
      if (nextSegment == null) {
        return false;
      }
      segment = nextSegment;
      segmentNumber++;
      segmentOffset = 0;
    }
    return true;
  }

  private void encodeFrame(FrameWrite write, long commitIndex) {
    int entryBytes = write.copyEntries(cache, submittedIndex);
    frameNumber++;
    submittedCommitIndex = Math.min(commitIndex, write.getLastIndex());
    encoder
        .wrap(write.getBuffer(), DiskEnvelope.BODY_OFFSET)
        .segmentNumber(segmentNumber)
        .segmentOffset(segmentOffset)
        .entryBytes(entryBytes)
        .frameNumber(frameNumber)
        .durableFrameNumber(durableFrameNumber)
        .previousChecksum(checksum)
        .previousIndex(submittedIndex)
        .previousDigest(cache.getDigest(submittedIndex))
        .lastIndex(write.getLastIndex())
        .lastDigest(cache.getDigest(write.getLastIndex()))
        .commitIndex(submittedCommitIndex);
    checksum =
        DiskEnvelope.sealRecord(
            write.getBuffer(), FrameHeaderEncoder.TEMPLATE_ID, FrameHeaderEncoder.BLOCK_LENGTH);
    segmentOffset += Frame.getLength(entryBytes);
    submittedIndex = write.getLastIndex();
    lastFrameEmpty = entryBytes == 0;
    frameRequired = false;
  }

  private void finishWrite(FrameWrite write) {
    Frame frame = write.getFrame();
    extents.addFrame(frame);
    durableIndex = write.getLastIndex();
    durableFrameNumber = frame.getHeader().frameNumber();
    metrics.recordWrite(frame.getLength(), nowNs - write.getStartNs());
    idleWrites.addFirst(write); // The thread that ran last has the warmest cache.
    try {
      segments.closeBefore(frame.getHeader().segmentNumber());
    } catch (IOException e) {
      throw new UncheckedIOException("closing a log segment failed", e);
    }
  }
}

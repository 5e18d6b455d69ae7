package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.FrameHeaderDecoder;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Locates durable entries on disk, with one element per read unit of the untrimmed log.
 * Thread-safe.
 */
final class ExtentIndex {
  /** Adjacent frames of one segment. Entries after {@code lastIndex} have been truncated. */
  record Extent(LogPosition start, int endOffset, long lastIndex) {}

  /** By the index before the extent's first entry. */
  private final NavigableMap<Long, Extent> closedExtents = new TreeMap<>();

  private final int extentBytes;
  private @Nullable LogPosition openStart;
  private int openEndOffset;
  private long openLastIndex;

  ExtentIndex(StoreSettings settings, List<Extent> knownExtents) {
    extentBytes = settings.getReadBytes();
    knownExtents.forEach(extent -> closedExtents.put(extent.start().index(), extent));
  }

  synchronized void addFrame(Frame frame) {
    FrameHeaderDecoder header = frame.getHeader();
    if (!continuesOpenExtent(header)) {
      if (openStart != null) {
        closedExtents.put(openStart.index(), new Extent(openStart, openEndOffset, openLastIndex));
      }
      truncateAfter(header.previousIndex());
      openStart = frame.getStart();
    }
    openEndOffset = header.segmentOffset() + frame.getLength();
    openLastIndex = header.lastIndex();
  }

  synchronized @Nullable Extent findExtent(long index) {
    if (openStart != null && index > openStart.index()) {
      return index <= openLastIndex ? new Extent(openStart, openEndOffset, openLastIndex) : null;
    }
    Map.Entry<Long, Extent> candidate = closedExtents.lowerEntry(index);
    return candidate == null ? null : candidate.getValue();
  }

  synchronized List<Extent> listExtents(LogPosition start, LogPosition end) {
    return List.copyOf(closedExtents.subMap(start.index(), end.index()).values());
  }

  synchronized void removeBefore(LogPosition start) {
    closedExtents.headMap(start.index()).clear();
  }

  synchronized void clear() {
    closedExtents.clear();
    openStart = null;
  }

  private boolean continuesOpenExtent(FrameHeaderDecoder header) {
    return openStart != null
        && header.segmentNumber() == openStart.segmentNumber()
        && header.previousIndex() == openLastIndex
        && openEndOffset - openStart.segmentOffset() < extentBytes;
  }

  private void truncateAfter(long index) {
    closedExtents.tailMap(index).clear();
    if (!closedExtents.isEmpty()) {
      Extent last = closedExtents.lastEntry().getValue();
      closedExtents.put(last.start().index(), new Extent(last.start(), last.endOffset(), index));
    }
  }
}

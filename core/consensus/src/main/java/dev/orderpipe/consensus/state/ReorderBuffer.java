package dev.orderpipe.consensus.state;

import dev.orderpipe.consensus.store.Entry;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Received entries that cannot be appended yet. It copies entries only after a loss. */
public final class ReorderBuffer {
  private record Element(long senderView, Entry entry) {}

  /** How far beyond the next expected index an entry may lie. */
  private static final int MAX_DISTANCE = 8192;

  private final NavigableMap<Long, Element> elements = new TreeMap<>();
  private final int capacityBytes;
  private int usedBytes;

  ReorderBuffer(int capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Drops {@code entry} if it is too far ahead of {@code nextIndex}, or the buffer is full. */
  public void addEntry(long senderView, Entry entry, long nextIndex) {
    if (entry.getIndex() - nextIndex < MAX_DISTANCE
        && usedBytes + entry.getLength() <= capacityBytes) {
      Element replaced =
          elements.put(entry.getIndex(), new Element(senderView, entry.createCopy()));
      usedBytes += entry.getLength() - (replaced == null ? 0 : replaced.entry().getLength());
    }
  }

  /** Returns the entry at {@code index} that was received in {@code minView} or later, or null. */
  public @Nullable Entry findEntry(long index, long minView) {
    Element element = elements.isEmpty() ? null : elements.get(index);
    return element != null && element.senderView() >= minView ? element.entry() : null;
  }

  /** Returns the first buffered index after {@code index}, or {@code Long.MAX_VALUE}. */
  public long findIndexAfter(long index) {
    Long nextIndex = elements.isEmpty() ? null : elements.higherKey(index);
    return nextIndex == null ? Long.MAX_VALUE : nextIndex;
  }

  /** Returns 0 if the buffer is empty. */
  public long getLastIndex() {
    return elements.isEmpty() ? 0 : elements.lastKey();
  }

  public void removeThrough(long index) {
    while (!elements.isEmpty() && elements.firstKey() <= index) {
      usedBytes -= elements.pollFirstEntry().getValue().entry().getLength();
    }
  }

  public void clear() {
    removeThrough(Long.MAX_VALUE);
  }
}

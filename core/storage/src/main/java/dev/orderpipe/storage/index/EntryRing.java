package dev.orderpipe.storage.index;

import dev.orderpipe.io.system.linux.MemoryPages;
import dev.orderpipe.storage.block.NativeMemory;
import dev.orderpipe.storage.block.RawMemory;
import java.nio.ByteBuffer;

/**
 * The memory of a table's newest entries in insertion order, each with a link to an older entry. A
 * position counts the entries of the table; an age counts back from the newest one, from 0.
 */
final class EntryRing {

  private final int capacity;
  private final ByteBuffer entries;
  private final ByteBuffer links;
  private final long entriesAddress;
  private final long linksAddress;
  private int nextIndex;

  EntryRing(NativeMemory memory, int capacity) {
    this.capacity = capacity;
    entries = memory.allocateGrowing(capacity * IndexEntry.BYTES);
    links = memory.allocateGrowing(capacity * Integer.BYTES);
    entriesAddress = RawMemory.getAddress(entries);
    linksAddress = RawMemory.getAddress(links);
  }

  void setNextPosition(long position) {
    nextIndex = getIndexOfPosition(position);
  }

  /** Adds an entry without changing its bytes, and returns their address. */
  long append(int link) {
    int index = nextIndex;
    nextIndex = wrapIndex(index + 1 - capacity);
    RawMemory.putInt(linksAddress + (long) index * Integer.BYTES, link);
    return entriesAddress + (long) index * IndexEntry.BYTES;
  }

  /** {@code age} must be below the capacity. */
  long getEntryAddress(int age) {
    return entriesAddress + (long) wrapIndex(nextIndex - 1 - age) * IndexEntry.BYTES;
  }

  int getLink(int age) {
    return RawMemory.getInt(linksAddress + (long) wrapIndex(nextIndex - 1 - age) * Integer.BYTES);
  }

  /** Returns the bytes of {@code count} entries, which must not wrap around. Thread-safe. */
  ByteBuffer sliceEntries(long position, int count) {
    return slice(entries, IndexEntry.BYTES, position, count);
  }

  /** Takes the page faults of {@code count} future entries. Blocking and thread-safe. */
  void populatePages(long position, int count) {
    MemoryPages.populatePages(sliceEntries(position, count));
    MemoryPages.populatePages(slice(links, Integer.BYTES, position, count));
  }

  /** Returns the memory to the operating system until its next use. Blocking. */
  void discardPages() {
    MemoryPages.discardPages(entries);
    MemoryPages.discardPages(links);
  }

  private ByteBuffer slice(ByteBuffer buffer, int elementBytes, long position, int count) {
    return buffer.slice(getIndexOfPosition(position) * elementBytes, count * elementBytes);
  }

  private int getIndexOfPosition(long position) {
    return Math.floorMod(position, capacity);
  }

  /** Has no branch, whose first use would discard the compiled code under load. */
  private int wrapIndex(int index) {
    return index + ((index >> (Integer.SIZE - 1)) & capacity);
  }
}

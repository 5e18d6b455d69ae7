package dev.orderpipe.migration.index;

import dev.orderpipe.io.Worker;
import dev.orderpipe.migration.block.FileScope;
import dev.orderpipe.migration.block.FileSeries;
import dev.orderpipe.migration.block.TailFiles;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.StoredFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run that has no file yet, in its part of an {@link EntryRing}. The polling thread inserts,
 * while the writer reads what was inserted before its job was submitted.
 */
final class MemoryRun implements Closeable {
  private final FileScope files;
  private final IndexFileNames names;
  private final int number;
  private final int capacity;
  private final ByteBuffer entries;
  private final long address;
  private final TailFiles tailFiles;
  private int count;
  private long hashSum;

  /** Only the writer accesses it. */
  private RunWriter.@Nullable Result flushResult;

  MemoryRun(IndexContext context, IndexFileNames names, int number, EntryRing ring) {
    this.names = names;
    this.number = number;
    capacity = context.layout().getRunEntryCount();
    files = context.runtime().getFiles();
    entries = ring.sliceEntries(context.layout().getFirstPosition(number), capacity);
    address = RawMemory.getAddress(entries);
    tailFiles = new TailFiles(files, names.getTailPrefix(), number, entries);
  }

  int getNumber() {
    return number;
  }

  long getHashSum() {
    return hashSum;
  }

  boolean isFull() {
    return count == capacity;
  }

  void countEntry(long entryHash) {
    count++;
    hashSum += entryHash;
  }

  /** Fills the empty run from a snapshot, and adds its entries to {@code recent}. Blocking. */
  void load(List<StoredFile> snapshot, RecentEntries recent) throws IOException {
    FileSeries format2Tail = new FileSeries(snapshot, names.getFormat2TailPrefix());
    int length =
        format2Tail.getNumbers().isEmpty()
            ? tailFiles.load(new FileSeries(snapshot, names.getTailPrefix()))
            : loadFormat2Tail(format2Tail);
    for (long entry = address; entry < address + length; entry += IndexEntry.BYTES) {
      countEntry(IndexEntry.hash(recent.add(IndexEntry.getKeyHigh(entry))));
    }
  }

  /** Returns the writer's task that saves the entries inserted so far. */
  Worker.Task<List<StoredFile>> captureSnapshot() {
    if (isFull()) {
      return this::listFlushedFiles;
    }
    int capturedCount = count;
    long capturedHashSum = hashSum;
    return () -> {
      checkHashSum(capturedCount, capturedHashSum);
      return tailFiles.write(capturedCount * IndexEntry.BYTES);
    };
  }

  /** Writes the files of the full run, which supersede its tail files. Blocking. */
  RunWriter.Result flush(RunWriter writer, ByteBuffer segmentMemory) throws IOException {
    checkHashSum(count, hashSum);
    tailFiles.close();
    flushResult = writer.write(names, number, address, hashSum, segmentMemory);
    return flushResult;
  }

  @Override
  public void close() throws IOException {
    tailFiles.close();
  }

  /** Widens the entries in place, from the last one, and returns their new length in bytes. */
  private int loadFormat2Tail(FileSeries tail) throws IOException {
    ByteBuffer narrowEntries = entries.slice(0, capacity * IndexEntry.FORMAT_2_BYTES);
    try (TailFiles chunks =
        new TailFiles(files, names.getFormat2TailPrefix(), number, narrowEntries)) {
      int entryCount = chunks.load(tail) / IndexEntry.FORMAT_2_BYTES;
      byte[] entry = new byte[IndexEntry.BYTES];
      for (int i = entryCount - 1; i >= 0; i--) {
        narrowEntries.get(i * IndexEntry.FORMAT_2_BYTES, entry, 0, IndexEntry.FORMAT_2_BYTES);
        entries.put(i * IndexEntry.BYTES, entry);
      }
      return entryCount * IndexEntry.BYTES;
    }
  }

  private List<StoredFile> listFlushedFiles() throws IOException {
    if (flushResult == null) {
      throw new IOException("the flush of " + names.getRunPrefix() + number + " failed");
    }
    return List.of(flushResult.runFile().getFile(), flushResult.segment().getFile().getFile());
  }

  private void checkHashSum(int entryCount, long expected) throws CorruptFileException {
    long sum = 0;
    for (int i = 0; i < entryCount; i++) {
      sum += IndexEntry.hash(address + (long) i * IndexEntry.BYTES);
    }
    if (sum != expected) {
      throw new CorruptFileException(
          names.getRunPrefix() + number, "memory differs from the state hash");
    }
  }
}

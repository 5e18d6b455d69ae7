package dev.orderpipe.storage.index;

import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.FileSeries;
import dev.orderpipe.storage.block.RawMemory;
import dev.orderpipe.storage.block.TailFiles;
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
  private final IndexFileNames names;
  private final RunWriter writer;
  private final int number;
  private final int capacity;
  private final long address;
  private final TailFiles tailFiles;
  private int count;
  private long hashSum;

  // Only the writer accesses these.
  private RunWriter.@Nullable Result flushResult;

  /** The first entries, which fill whole tail files, and the sum of their verified hashes. */
  private int verifiedCount;

  private long verifiedHashSum;

  MemoryRun(IndexContext context, IndexFileNames names, int number, EntryRing ring) {
    this.names = names;
    this.number = number;
    writer = context.runWriter();
    capacity = context.layout().getRunEntryCount();
    ByteBuffer entries = ring.sliceEntries(context.layout().getFirstPosition(number), capacity);
    address = RawMemory.getAddress(entries);
    tailFiles = new TailFiles(context.runtime().getFiles(), names.getTailPrefix(), number, entries);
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
    int length = tailFiles.load(new FileSeries(snapshot, names.getTailPrefix()));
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
      checkUnwrittenEntries(capturedCount, capturedHashSum);
      return tailFiles.write(capturedCount * IndexEntry.BYTES);
    };
  }

  /**
   * Verifies the entries that a snapshot of {@code entryCount} will write. The flush checks all.
   */
  private void checkUnwrittenEntries(int entryCount, long expectedHashSum) throws IOException {
    int length = entryCount * IndexEntry.BYTES;
    if (tailFiles.getReusableLength(length) < verifiedCount * IndexEntry.BYTES) {
      verifiedCount = 0;
      verifiedHashSum = 0;
    }
    int fullCount = tailFiles.roundDownToChunks(length) / IndexEntry.BYTES;
    long fullSum = verifiedHashSum + writer.sumEntryHashes(address, verifiedCount, fullCount);
    long sum = fullSum + writer.sumEntryHashes(address, fullCount, entryCount);
    RunWriter.checkHashSum(names, number, sum, expectedHashSum);
    verifiedCount = fullCount;
    verifiedHashSum = fullSum;
  }

  /** Writes the files of the full run, which supersede its tail files. Blocking. */
  RunWriter.Result flush(ByteBuffer segmentMemory) throws IOException {
    tailFiles.close();
    flushResult = writer.write(names, number, address, hashSum, segmentMemory);
    return flushResult;
  }

  @Override
  public void close() throws IOException {
    tailFiles.close();
  }

  private List<StoredFile> listFlushedFiles() throws IOException {
    if (flushResult == null) {
      throw new IOException("the flush of " + names.getRunPrefix() + number + " failed");
    }
    return List.of(flushResult.runFile().getFile(), flushResult.segment().getFile().getFile());
  }
}

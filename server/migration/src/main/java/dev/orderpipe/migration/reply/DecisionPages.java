package dev.orderpipe.migration.reply;

import dev.orderpipe.migration.block.Block;
import dev.orderpipe.migration.block.BlockFile;
import dev.orderpipe.migration.block.FileSeries;
import dev.orderpipe.migration.block.ReadMode;
import dev.orderpipe.migration.block.StoreRuntime;
import dev.orderpipe.migration.block.TailFiles;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One byte per sequence number, in pages. A snapshot's full pages stay in their files, and all
 * later ones in memory. Only the replay of a retry reads a file, so that read blocks.
 */
final class DecisionPages implements AutoCloseable {
  private static final String PAGE_PREFIX = "decisions/page/";
  private static final String TAIL_PREFIX = "decisions/tail/";
  private static final int MAX_BLOCK_BYTES = 2048;

  private final StoreRuntime runtime;
  private final int pageBytes;
  private final int blockBytes;
  private final Block block = new Block();

  /** By page number. The last one takes the appended decisions. */
  private final NavigableMap<Long, Page> pages = new TreeMap<>();

  /** The sequence number of the first decision in {@link #block}, or 0. */
  private long blockSequence;

  private long nextSequence;
  private long hashSum;

  private static final class Page {
    @Nullable BlockFile file;
    byte[] decisions = {};
    long hashSum;
  }

  /** Blocking. */
  DecisionPages(StoreRuntime runtime, int pageBits, List<StoredFile> snapshot) throws IOException {
    this.runtime = runtime;
    pageBytes = 1 << pageBits;
    blockBytes = Math.min(MAX_BLOCK_BYTES, pageBytes);
    FileSeries files = new FileSeries(snapshot, PAGE_PREFIX);
    for (long number : files.getNumbers()) {
      Page page = new Page();
      page.file = BlockFile.open(runtime.getFiles(), files.getFile(number), pageBytes / blockBytes);
      page.hashSum = page.file.getHashSum();
      hashSum += page.hashSum;
      pages.put(number, page);
    }
    FileSeries tail = new FileSeries(snapshot, TAIL_PREFIX);
    nextSequence = TailFiles.getBufferNumber(tail) * pageBytes + 1;
    for (long number : tail.getNumbers()) {
      try (StoredFileReader input =
          runtime.getFiles().getStore().openReader(tail.getFile(number))) {
        for (byte decision : input.readAllBytes()) {
          append(decision);
        }
      }
    }
  }

  long getFirstSequence() {
    return pages.isEmpty() ? nextSequence : pages.firstKey() * pageBytes + 1;
  }

  long getNextSequence() {
    return nextSequence;
  }

  long getStateHash() {
    return hashSum + nextSequence;
  }

  /** Blocking. */
  byte readDecision(long sequence) throws IOException {
    Page page = Objects.requireNonNull(pages.get(getPageNumber(sequence)), "page");
    int offset = getOffsetInPage(sequence);
    if (page.file == null) {
      return page.decisions[offset];
    }
    if (blockSequence != sequence - offset % blockBytes) {
      blockSequence = 0;
      page.file.readBlock(offset / blockBytes, block, ReadMode.BLOCKING);
      blockSequence = sequence - offset % blockBytes;
    }
    return block.getBuffer().getByte(offset % blockBytes);
  }

  void append(byte decision) {
    Page page = pages.computeIfAbsent(getPageNumber(nextSequence), _ -> new Page());
    if (page.decisions.length == 0) {
      page.decisions = new byte[pageBytes];
    }
    page.decisions[getOffsetInPage(nextSequence)] = decision;
    long hash = BatchDigest.HASHER.hashLongLongToLong(nextSequence++, decision);
    page.hashSum += hash;
    hashSum += hash;
  }

  /** Drops the pages that end before {@code sequence}. Their files stay open until the close. */
  void dropBefore(long sequence) {
    Map<Long, Page> dropped = pages.headMap(getPageNumber(sequence));
    dropped.values().forEach(page -> hashSum -= page.hashSum);
    dropped.clear();
  }

  @Override
  public void close() {
    runtime.close();
  }

  private long getPageNumber(long sequence) {
    return Math.floorDiv(sequence - 1, pageBytes);
  }

  private int getOffsetInPage(long sequence) {
    return Math.floorMod(sequence - 1, pageBytes);
  }
}

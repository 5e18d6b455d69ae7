package dev.orderpipe.feed.decisions;

import dev.orderpipe.feed.format.DecisionCodec;
import dev.orderpipe.feed.message.ChunkHeaderDecoder;
import dev.orderpipe.feed.message.ChunkHeaderEncoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import java.util.ArrayDeque;

/**
 * The chunks of a reply replica's newest decisions, in at most 32 MiB that is taken as needed. It
 * overwrites only those that two audit records hold.
 */
final class DecisionRing {
  static final int MAX_CHUNK_BYTES = 512;

  private static final int PAGE_BYTES = 8 << 10;
  private static final int MAX_PAGES = 4096;

  /** Exceeds the pages for the decisions of the largest batch. */
  private static final int RESERVED_PAGES = 64;

  private static final int HEADER_BYTES = ChunkHeaderEncoder.BLOCK_LENGTH;

  private static final class Page {
    final Buffer buffer = new Buffer(PAGE_BYTES);
    long firstKey;
    int length;
  }

  private final ChunkHeaderEncoder header = new ChunkHeaderEncoder();
  private final ArrayDeque<Page> freePages = new ArrayDeque<>();

  /** By page number modulo the length. */
  private final Page[] pages = new Page[MAX_PAGES];

  private long firstPageNumber;
  private long lastPageNumber;

  /** Two audit records hold the batches through this index. */
  private long recordedIndex;

  /** No earlier page holds a batch after recordedIndex. */
  private long unrecordedPageNumber;

  /** The key of the incomplete chunk, which extends from the last page's length to chunkEnd. */
  private long endKey;

  private long releasedIndex;
  private int chunkEnd = HEADER_BYTES;

  DecisionRing(long firstIndex) {
    endKey = ChunkKeys.getFirstKey(firstIndex);
    releasedIndex = firstIndex - 1;
    pages[0] = new Page();
    pages[0].firstKey = endKey;
  }

  /** Returns the first batch of which no chunk was dropped. */
  long getFirstIndex() {
    return ChunkKeys.getIndex(getPage(firstPageNumber).firstKey - 1) + 1;
  }

  long getReleasedIndex() {
    return releasedIndex;
  }

  /** Lets the cursors pass the batches through {@code index}, which are complete. */
  void releaseThrough(long index) {
    releasedIndex = index;
  }

  /** Permits overwriting the batches through {@code index}. */
  void markRecorded(long index) {
    recordedIndex = Math.max(recordedIndex, index);
  }

  /** Must be true before the first decision of each batch is appended. */
  boolean hasRoomForBatch() {
    return countUnrecordedPages() < MAX_PAGES - RESERVED_PAGES;
  }

  boolean isHalfFull() {
    return countUnrecordedPages() >= MAX_PAGES / 2;
  }

  private long countUnrecordedPages() {
    unrecordedPageNumber =
        findLastPageAtOrBefore(recordedIndex + 1, Math.max(unrecordedPageNumber, firstPageNumber));
    return lastPageNumber - unrecordedPageNumber + 1;
  }

  /** Returns the page in which the batch at {@code index} starts, from {@code startNumber} on. */
  private long findLastPageAtOrBefore(long index, long startNumber) {
    long number = startNumber;
    while (number < lastPageNumber
        && getPage(number + 1).firstKey <= ChunkKeys.getFirstKey(index)) {
      number++;
    }
    return number;
  }

  void appendDecision(long digest, byte reasonCode, long originalSequence) {
    if (chunkEnd + DecisionCodec.MAX_BYTES > getPage(lastPageNumber).length + MAX_CHUNK_BYTES) {
      endChunk(digest, /* endsBatch= */ false);
    }
    chunkEnd =
        DecisionCodec.putDecision(
            getPage(lastPageNumber).buffer, chunkEnd, reasonCode, originalSequence);
  }

  void endBatch(long digest) {
    endChunk(digest, /* endsBatch= */ true);
  }

  /** Drops the pages that hold only batches before {@code index}. */
  void dropBefore(long index) {
    long keptNumber = findLastPageAtOrBefore(index, firstPageNumber);
    while (firstPageNumber < keptNumber) {
      freePages.push(getPage(firstPageNumber++));
    }
  }

  private void endChunk(long digest, boolean endsBatch) {
    Page page = getPage(lastPageNumber);
    header
        .wrap(page.buffer, page.length)
        .digest(digest)
        .decisionBytes(chunkEnd - page.length - HEADER_BYTES)
        .endsBatch(Flags.encode(endsBatch));
    page.length = chunkEnd;
    endKey = endsBatch ? ChunkKeys.getFirstKey(ChunkKeys.getIndex(endKey) + 1) : endKey + 1;
    if (page.length + MAX_CHUNK_BYTES > PAGE_BYTES) {
      startPage();
    }
    chunkEnd = getPage(lastPageNumber).length + HEADER_BYTES;
  }

  private void startPage() {
    if (++lastPageNumber - firstPageNumber == MAX_PAGES) {
      freePages.push(getPage(firstPageNumber++));
    }
    Page page = freePages.isEmpty() ? new Page() : freePages.pop();
    page.firstKey = endKey;
    page.length = 0;
    pages[(int) (lastPageNumber % MAX_PAGES)] = page;
  }

  private Page getPage(long number) {
    return pages[(int) (number % MAX_PAGES)];
  }

  /** A position before a chunk. If that chunk is dropped, it moves to the oldest one. */
  final class Cursor {
    private final ChunkHeaderDecoder chunk = new ChunkHeaderDecoder();
    private long pageNumber = -1;
    private int offset;
    private long key;

    long getKey() {
      if (pageNumber < firstPageNumber) {
        moveToPage(firstPageNumber);
      }
      return key;
    }

    /** Moves as close to {@code targetKey} as the ring allows. */
    void seek(long targetKey) {
      long number = lastPageNumber;
      while (number > firstPageNumber && getPage(number).firstKey > targetKey) {
        number--;
      }
      moveToPage(number);
      while (key < targetKey && tryLoadChunk()) {
        skipChunk();
      }
    }

    boolean hasChunk() {
      return ChunkKeys.getIndex(getKey()) <= releasedIndex;
    }

    /** Copies the whole chunks that fit {@code maxBytes}, and returns their length. */
    int copyChunks(Buffer target, int targetOffset, int maxBytes) {
      int copiedBytes = 0;
      while (tryLoadChunk() && copiedBytes + getChunkLength() <= maxBytes) {
        target.putBytes(targetOffset + copiedBytes, chunk.buffer(), offset, getChunkLength());
        copiedBytes += getChunkLength();
        skipChunk();
      }
      return copiedBytes;
    }

    private boolean tryLoadChunk() {
      if (!hasChunk()) {
        return false;
      }
      if (offset == getPage(pageNumber).length) {
        moveToPage(pageNumber + 1);
      }
      chunk.wrap(
          getPage(pageNumber).buffer, offset, HEADER_BYTES, ChunkHeaderDecoder.SCHEMA_VERSION);
      return true;
    }

    private int getChunkLength() {
      return HEADER_BYTES + chunk.decisionBytes();
    }

    private void skipChunk() {
      key = ChunkKeys.getNextKey(key, chunk);
      offset += getChunkLength();
    }

    private void moveToPage(long number) {
      pageNumber = number;
      offset = 0;
      key = getPage(number).firstKey;
    }
  }
}

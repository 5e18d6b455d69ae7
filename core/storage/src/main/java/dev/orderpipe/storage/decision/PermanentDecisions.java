package dev.orderpipe.storage.decision;

import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.ReadMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntToLongFunction;
import org.agrona.collections.LongArrayList;

/**
 * The decisions that are never dropped, as ascending 8-byte entries in a {@link PageLog}. An entry
 * is a sequence number above the decision's byte.
 */
final class PermanentDecisions {
  private final PageLog log;

  /** By page number: the sequence number of its first entry. */
  private final LongArrayList firstSequences = new LongArrayList();

  private final IntToLongFunction searchedEntries = this::readSearchedEntry;
  private ByteBuffer searchedPage = ByteBuffer.allocate(0);

  /** Blocking. */
  PermanentDecisions(PageLog log) throws IOException {
    this.log = log;
    Block block = new Block();
    long activePageNumber = log.getLayout().getPageNumber(log.getEndPosition());
    for (long number = 0; number < activePageNumber; number++) {
      log.getArchive().getPageFile(number).getFile().readBlock(0, block, ReadMode.BLOCKING);
      firstSequences.addLong(getSequence(block.getBuffer().getLong(0)));
    }
    DecisionPage activePage = log.getResidentPage(activePageNumber);
    if (activePage.getLength() > 0) {
      firstSequences.addLong(getSequence(activePage.getBytes().getLong(0)));
    }
  }

  static long createEntry(long sequence, byte decision) {
    return (sequence << Byte.SIZE) | Byte.toUnsignedLong(decision);
  }

  static long getSequence(long entry) {
    return entry >>> Byte.SIZE;
  }

  /** Returns the decision of {@code sequence} among ascending entries, or {@code NOT_KEPT}. */
  static byte searchEntries(IntToLongFunction entries, int entryCount, long sequence) {
    int low = 0;
    int high = entryCount - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      long entry = entries.applyAsLong(middle);
      if (getSequence(entry) == sequence) {
        return (byte) entry;
      } else if (getSequence(entry) < sequence) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return DecisionStore.NOT_KEPT;
  }

  /** Returns what it has added to the hash of the log. */
  long appendDecision(long sequence, byte decision) {
    if (log.getLayout().getOffsetInPage(log.getEndPosition()) == 0) {
      firstSequences.addLong(sequence);
    }
    return log.appendLong(createEntry(sequence, decision));
  }

  /** Returns the number of the only page that can hold {@code sequence}, or -1. */
  int findPage(long sequence) {
    int low = -1;
    int high = firstSequences.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (firstSequences.getLong(middle) <= sequence) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the first sequence number of the page, or {@code fallback} if it has no entry. */
  long getFirstSequence(int pageNumber, long fallback) {
    return pageNumber < firstSequences.size() ? firstSequences.getLong(pageNumber) : fallback;
  }

  byte searchResidentPage(int pageNumber, long sequence) {
    DecisionPage page = log.getResidentPage(pageNumber);
    searchedPage = page.getBytes();
    return searchEntries(searchedEntries, page.getLength() / Long.BYTES, sequence);
  }

  private long readSearchedEntry(int index) {
    return searchedPage.getLong(index * Long.BYTES);
  }
}

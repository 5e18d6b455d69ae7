package dev.orderpipe.storage.decision;

import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.storage.CachePolicy;
import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.BlockFileWriter;
import dev.orderpipe.storage.block.FileScope;
import dev.orderpipe.storage.block.FileSeries;
import dev.orderpipe.storage.block.TailFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The decisions of consecutive sequence numbers, in memory. The polling thread appends, while the
 * writer reads what was appended before its job was submitted.
 */
final class DecisionPage {
  static final String FILE_PREFIX = "decisions/page/";
  static final String TAIL_PREFIX = "decisions/tail/";

  private final FileScope files;
  private final PageLayout layout;
  private final long number;
  private final long firstSequence;
  private final ByteBuffer decisions;
  private final TailFiles tailFiles;
  private int count;
  private long hashSum;

  DecisionPage(FileScope files, PageLayout layout, long number, ByteBuffer decisions) {
    this.files = files;
    this.layout = layout;
    this.number = number;
    firstSequence = layout.getFirstSequence(number);
    this.decisions = decisions;
    tailFiles = new TailFiles(files, TAIL_PREFIX, number, decisions);
  }

  long getNumber() {
    return number;
  }

  ByteBuffer getDecisions() {
    return decisions;
  }

  long getNextSequence() {
    return firstSequence + count;
  }

  long getHashSum() {
    return hashSum;
  }

  boolean isFull() {
    return count == decisions.capacity();
  }

  void append(byte decision) {
    hashSum += hashDecision(count, decision);
    decisions.put(count++, decision);
  }

  /** Fills the empty page from a snapshot. Blocking. */
  void load(FileSeries tail) throws IOException {
    count = tailFiles.load(tail);
    hashSum = computeHashSum(count);
  }

  /** Returns the writer's task that saves the decisions appended so far. */
  Worker.Task<List<StoredFile>> captureSnapshot() {
    int capturedCount = count;
    long capturedHashSum = hashSum;
    return () -> {
      checkHashSum(capturedCount, capturedHashSum);
      return tailFiles.write(capturedCount);
    };
  }

  /** Writes the full page as one file, which supersedes its snapshot files. Blocking. */
  BlockFile flush() throws IOException {
    checkHashSum(count, hashSum);
    tailFiles.close();
    Block block = new Block();
    int blockBytes = layout.getBlockBytes();
    try (BlockFileWriter output =
        new BlockFileWriter(
            files, FILE_PREFIX + number, layout.getBlockCount(), CachePolicy.KEEP)) {
      for (int offset = 0; offset < count; offset += blockBytes) {
        decisions.get(offset, block.reset(blockBytes).byteArray(), 0, blockBytes);
        output.appendBlock(block);
      }
      return output.finish(hashSum);
    }
  }

  private void checkHashSum(int decisionCount, long expected) throws CorruptFileException {
    if (computeHashSum(decisionCount) != expected) {
      throw new CorruptFileException(FILE_PREFIX + number, "memory differs from the state hash");
    }
  }

  private long computeHashSum(int decisionCount) {
    long sum = 0;
    for (int i = 0; i < decisionCount; i++) {
      sum += hashDecision(i, decisions.get(i));
    }
    return sum;
  }

  private long hashDecision(int offset, byte decision) {
    return BatchDigest.HASHER.hashLongLongToLong(firstSequence + offset, decision);
  }
}

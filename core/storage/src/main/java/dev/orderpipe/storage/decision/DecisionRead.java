package dev.orderpipe.storage.decision;

import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.ReadMode;
import dev.orderpipe.storage.block.ReadPool;
import dev.orderpipe.storage.decision.PageArchive.PageFile;
import java.io.IOException;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Reads one decision from a page's file into a map by sequence number. */
final class DecisionRead implements ReadPool.Read {
  private final PageLayout layout;
  private final Long2LongHashMap results;
  private final Block block = new Block();
  private @Nullable PageFile page;
  private long sequence;

  DecisionRead(PageLayout layout, Long2LongHashMap results) {
    this.layout = layout;
    this.results = results;
  }

  void setTarget(PageFile page, long sequence) {
    this.page = page;
    this.sequence = sequence;
  }

  @Override
  public boolean execute(ReadMode mode) throws IOException {
    BlockFile file = Objects.requireNonNull(page).getFile();
    return file.readBlock(layout.getOffsetInPage(sequence) / layout.getBlockBytes(), block, mode);
  }

  @Override
  public void deliverResult() {
    int offsetInBlock = layout.getOffsetInPage(sequence) % layout.getBlockBytes();
    results.put(sequence, block.getBuffer().getByte(offsetInBlock));
  }
}

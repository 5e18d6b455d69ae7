package dev.orderpipe.storage.decision;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.FileScope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Writes the files of a {@link DecisionStore} that has only permanent decisions. Blocking. */
public final class DecisionFilesBuilder {
  private final FileScope scope;
  private final PageLayout layout;
  private final ByteBuffer buffer;
  private final List<StoredFile> files = new ArrayList<>();
  private DecisionPage page;
  private long lastSequence;

  public DecisionFilesBuilder(FileStore store, StorageSettings settings) {
    scope = new FileScope(store);
    layout = PageLayout.createPermanent(settings.decisionPageBits());
    buffer = ByteBuffer.allocate(layout.getPageBytes()).order(ByteOrder.LITTLE_ENDIAN);
    page = new DecisionPage(scope, layout, 0, buffer);
  }

  public void addDecision(long sequence, byte decision) throws IOException {
    Invariants.check(sequence > lastSequence, "decisions ascend", sequence, lastSequence);
    lastSequence = sequence;
    page.appendLong(PermanentDecisions.createEntry(sequence, decision));
    if (page.isFull()) {
      try (BlockFile file = page.flush()) {
        addFile(file.getFile());
      }
      page = new DecisionPage(scope, layout, page.getNumber() + 1, buffer);
    }
  }

  /**
   * Returns the durable files, each pinned once, of a store whose next and first kept sequence
   * number is {@code nextSequence}.
   */
  public List<StoredFile> writeFiles(long nextSequence) throws IOException {
    Invariants.check(nextSequence > lastSequence, "decisions ascend", nextSequence, lastSequence);
    page.captureSnapshot().call().forEach(this::addFile);
    PageLayout recent = PageLayout.createRecent(layout.pageBits());
    page = new DecisionPage(scope, recent, recent.getPageNumber(nextSequence - 1), buffer);
    while (page.getEndPosition() < nextSequence - 1) {
      page.appendByte(DecisionStore.NOT_KEPT);
    }
    page.captureSnapshot().call().forEach(this::addFile);
    scope.closeAllReaders();
    return List.copyOf(files);
  }

  private void addFile(StoredFile file) {
    scope.getStore().pin(file);
    files.add(file);
  }
}

package dev.orderpipe.storage.decision;

import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.FileSeries;
import dev.orderpipe.storage.block.StoreRuntime;
import dev.orderpipe.storage.block.TailFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** An append-only sequence of bytes: the newest pages in memory, and all full pages on disk. */
final class PageLog {
  private static final int MIN_RESIDENT_PAGES = 2;
  private static final int MAX_RESIDENT_PAGES = 8;

  private final StoreRuntime runtime;
  private final PageLayout layout;
  private final PageArchive archive;

  /** Consecutive pages. The last one takes appends; every page without a file is included. */
  private final List<DecisionPage> residentPages = new ArrayList<>();

  private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private DecisionPage activePage;

  /** Loads its files from {@code snapshot}. Blocking. */
  PageLog(StoreRuntime runtime, PageLayout layout, List<StoredFile> snapshot) throws IOException {
    this.runtime = runtime;
    this.layout = layout;
    FileSeries tail = new FileSeries(snapshot, layout.getTailPrefix());
    FileSeries pages = new FileSeries(snapshot, layout.getPagePrefix());
    long activePageNumber = TailFiles.getBufferNumber(tail);
    archive = new PageArchive(runtime, layout, pages, activePageNumber);
    activePage = addPage(activePageNumber);
    if (!tail.getNumbers().isEmpty()) {
      activePage.load(tail);
    }
  }

  PageLayout getLayout() {
    return layout;
  }

  PageArchive getArchive() {
    return archive;
  }

  long getEndPosition() {
    return activePage.getEndPosition();
  }

  long getHashSum() {
    return archive.getHashSum() + activePage.getHashSum();
  }

  boolean isResident(long pageNumber) {
    return pageNumber >= residentPages.getFirst().getNumber();
  }

  DecisionPage getResidentPage(long pageNumber) {
    return residentPages.get((int) (pageNumber - residentPages.getFirst().getNumber()));
  }

  /** Returns whether appends must wait, because so many pages await the writer. */
  boolean isStalled() {
    return residentPages.size() >= MAX_RESIDENT_PAGES;
  }

  /** Returns what it has added to the hash, as does {@link #appendLong}. */
  long appendByte(byte value) {
    DecisionPage page = activePage;
    long term = page.appendByte(value);
    if (page.isFull()) {
      startNextPage();
    }
    return term;
  }

  long appendLong(long value) {
    DecisionPage page = activePage;
    long term = page.appendLong(value);
    if (page.isFull()) {
      startNextPage();
    }
    return term;
  }

  /** Frees the memory of old pages that have a file. */
  void releasePages() {
    int keptPageCount = Math.max(MIN_RESIDENT_PAGES, archive.getPendingFlushCount() + 1);
    while (residentPages.size() > keptPageCount) {
      freeBuffers.push(residentPages.removeFirst().getBytes());
    }
  }

  /** Adds the writer's tasks that save the current content. */
  void captureSnapshot(List<Worker.Task<List<StoredFile>>> tasks) {
    tasks.add(archive.captureSnapshot());
    tasks.add(activePage.captureSnapshot());
  }

  private void startNextPage() {
    archive.appendPage(activePage);
    activePage = addPage(activePage.getNumber() + 1);
  }

  private DecisionPage addPage(long number) {
    ByteBuffer buffer =
        freeBuffers.isEmpty()
            ? runtime.getMemory().allocate(layout.getPageBytes())
            : freeBuffers.pop();
    residentPages.add(new DecisionPage(runtime.getFiles(), layout, number, buffer));
    return residentPages.getLast();
  }
}

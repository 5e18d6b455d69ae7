package dev.orderpipe.storage.decision;

import dev.orderpipe.io.Worker;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.block.BlockFile;
import dev.orderpipe.storage.block.FileSeries;
import dev.orderpipe.storage.block.StoreRuntime;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The files of the consecutive full pages that have not been dropped. */
final class PageArchive {
  /** A page's file, which exists once the writer has flushed the page. */
  static final class PageFile implements Closeable {
    private final long hashSum;
    private volatile @Nullable BlockFile file;

    private PageFile(long hashSum, @Nullable BlockFile file) {
      this.hashSum = hashSum;
      this.file = file;
    }

    BlockFile getFile() throws IOException {
      BlockFile result = file;
      if (result == null) {
        throw new IOException("an earlier flush of a decision page failed");
      }
      return result;
    }

    @Override
    public void close() throws IOException {
      getFile().close();
    }
  }

  private final StoreRuntime runtime;
  private final List<PageFile> pages = new ArrayList<>();
  private long firstPageNumber;
  private long hashSum;
  private int pendingFlushCount;

  /** Opens the pages of {@code series}, which end before {@code endPageNumber}. Blocking. */
  PageArchive(StoreRuntime runtime, PageLayout layout, FileSeries series, long endPageNumber)
      throws IOException {
    this.runtime = runtime;
    firstPageNumber = endPageNumber - series.getNumbers().size();
    for (long number = firstPageNumber; number < endPageNumber; number++) {
      BlockFile file =
          BlockFile.open(runtime.getFiles(), series.getFile(number), layout.getBlockCount());
      addPageFile(new PageFile(file.getHashSum(), file));
    }
  }

  long getHashSum() {
    return hashSum;
  }

  /** Returns how many of the newest pages have no file yet. */
  int getPendingFlushCount() {
    return pendingFlushCount;
  }

  PageFile getPageFile(long pageNumber) {
    return pages.get((int) (pageNumber - firstPageNumber));
  }

  /** Adds the next page, which is full, and starts writing its file. */
  void appendPage(DecisionPage page) {
    PageFile pageFile = new PageFile(page.getHashSum(), null);
    addPageFile(pageFile);
    pendingFlushCount++;
    runtime.write(() -> pageFile.file = page.flush(), _ -> pendingFlushCount--);
  }

  void dropBefore(long pageNumber) {
    List<PageFile> dropped =
        pages.subList(0, Math.clamp(pageNumber - firstPageNumber, 0, pages.size()));
    dropped.forEach(page -> hashSum -= page.hashSum);
    firstPageNumber += dropped.size();
    runtime.closeLater(List.copyOf(dropped));
    dropped.clear();
  }

  /** Returns the writer's task that lists the files of the current pages. */
  Worker.Task<List<StoredFile>> captureSnapshot() {
    List<PageFile> capturedPages = List.copyOf(pages);
    return () -> {
      List<StoredFile> files = new ArrayList<>();
      for (PageFile page : capturedPages) {
        files.add(page.getFile().getFile());
      }
      return files;
    };
  }

  private void addPageFile(PageFile page) {
    pages.add(page);
    hashSum += page.hashSum;
  }
}

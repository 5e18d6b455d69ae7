package dev.orderpipe.storage.decision;

/**
 * Maps the byte positions of a {@link PageLog} to its pages and blocks, and names their files. All
 * count from 0.
 */
record PageLayout(String name, int pageBits) {
  private static final int MAX_BLOCK_BYTES = 2048;

  /** One byte per sequence number. */
  static PageLayout createRecent(int pageBits) {
    return new PageLayout("decisions/recent", pageBits);
  }

  /** See {@link PermanentDecisions}. */
  static PageLayout createPermanent(int pageBits) {
    return new PageLayout("decisions/permanent", pageBits);
  }

  String getPagePrefix() {
    return name + "/page/";
  }

  String getTailPrefix() {
    return name + "/tail/";
  }

  int getPageBytes() {
    return 1 << pageBits;
  }

  int getBlockBytes() {
    return Math.min(MAX_BLOCK_BYTES, getPageBytes());
  }

  int getBlockCount() {
    return getPageBytes() / getBlockBytes();
  }

  long getFirstPosition(long pageNumber) {
    return pageNumber << pageBits;
  }

  long getPageNumber(long position) {
    return position >> pageBits;
  }

  int getOffsetInPage(long position) {
    return (int) position & (getPageBytes() - 1);
  }
}

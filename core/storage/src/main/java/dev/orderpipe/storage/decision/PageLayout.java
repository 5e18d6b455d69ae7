package dev.orderpipe.storage.decision;

/** Maps sequence numbers, which count from 1, to pages and blocks, which count from 0. */
record PageLayout(int pageBits) {
  private static final int MAX_BLOCK_BYTES = 2048;

  int getPageBytes() {
    return 1 << pageBits;
  }

  int getBlockBytes() {
    return Math.min(MAX_BLOCK_BYTES, getPageBytes());
  }

  int getBlockCount() {
    return getPageBytes() / getBlockBytes();
  }

  long getFirstSequence(long pageNumber) {
    return (pageNumber << pageBits) + 1;
  }

  long getPageNumber(long sequence) {
    return (sequence - 1) >> pageBits;
  }

  int getOffsetInPage(long sequence) {
    return (int) (sequence - 1) & (getPageBytes() - 1);
  }
}

package dev.orderpipe.client;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A queue of encoded requests and their futures that is filled, then drained. Not thread-safe. */
final class SubmissionBuffer {
  private static final int INITIAL_BYTES = 4096;

  private final Queue<CompletableFuture<Result>> futures = new ArrayDeque<>();
  private byte[] entries = new byte[INITIAL_BYTES];
  private int readOffset;
  private int writeOffset;

  int size() {
    return futures.size();
  }

  void addRequest(Request request, CompletableFuture<Result> future) {
    if (writeOffset + Request.SAVED_BYTES > entries.length) {
      entries = Arrays.copyOf(entries, Math.multiplyExact(2, entries.length));
    }
    writeOffset = request.saveTo(entries, writeOffset);
    futures.add(future);
  }

  /** Copies the oldest request to {@code target}, and returns its future. */
  CompletableFuture<Result> removeOldest(Request target) {
    readOffset = target.restoreFrom(entries, readOffset);
    if (readOffset == writeOffset) {
      readOffset = 0;
      writeOffset = 0;
    }
    return futures.remove();
  }
}

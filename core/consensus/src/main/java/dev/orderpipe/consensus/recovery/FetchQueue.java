package dev.orderpipe.consensus.recovery;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.transfer.Transfer;
import dev.orderpipe.consensus.transfer.TransferRequest;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches consecutive chunks of a peer's log concurrently, and returns them in order. */
final class FetchQueue implements AutoCloseable {
  private static final int CAPACITY = 4;

  private static final class Fetch {
    final BulkMessage buffer = new BulkMessage();
    final Worker worker;
    long startNs;
    @Nullable Transfer result;

    Fetch(Worker worker) {
      this.worker = worker;
    }
  }

  /** A fetch that was discarded while it ran is in neither collection until it ends. */
  private final List<Fetch> queuedFetches = new ArrayList<>();

  private final Deque<Fetch> idleFetches = new ArrayDeque<>();
  private final List<Worker> workers = new ArrayList<>();
  private final MemberContext context;

  FetchQueue(MemberContext context) {
    this.context = context;
    for (int i = 0; i < CAPACITY; i++) {
      workers.add(
          context
              .environment()
              .createWorker("log-transfer-" + i, Environment.Priority.LATENCY_CRITICAL));
      idleFetches.add(new Fetch(workers.getLast()));
    }
  }

  boolean hasCapacity() {
    return !idleFetches.isEmpty();
  }

  /** Returns whether the next chunk has arrived, or was requested after {@code minStartNs}. */
  boolean isSupplying(long minStartNs) {
    return peekResult() != null
        || (!queuedFetches.isEmpty() && queuedFetches.getFirst().startNs > minStartNs);
  }

  /** Returns the next chunk, if it has arrived. It is valid until {@link #removeResult}. */
  @Nullable Transfer peekResult() {
    return queuedFetches.isEmpty() ? null : queuedFetches.getFirst().result;
  }

  void removeResult() {
    idleFetches.push(queuedFetches.removeFirst());
  }

  /** Returns the last chunk that has arrived. */
  @Nullable Transfer findLastResult() {
    int index = queuedFetches.size() - countTrailingFetches() - 1;
    return index < 0 ? null : queuedFetches.get(index).result;
  }

  /** Returns the number of running fetches after {@link #findLastResult}. */
  int countTrailingFetches() {
    int index = queuedFetches.size();
    while (index > 0 && queuedFetches.get(index - 1).result == null) {
      index--;
    }
    return queuedFetches.size() - index;
  }

  /** Requires {@link #hasCapacity}. A failure also discards the later fetches. */
  void startFetch(int replicaIndex, TransferRequest request, Consumer<IOException> onFailure) {
    Fetch fetch = idleFetches.pop();
    fetch.startNs = context.clock().getNowNs();
    fetch.result = null;
    queuedFetches.add(fetch);
    fetch.worker.submit(
        () -> context.transferClient().fetchCommitted(replicaIndex, request, fetch.buffer),
        result -> {
          fetch.result = result;
          if (!queuedFetches.contains(fetch)) {
            idleFetches.push(fetch);
          }
        },
        failure -> {
          while (queuedFetches.contains(fetch)) {
            discardLastFetch();
          }
          idleFetches.push(fetch);
          onFailure.accept(failure);
        });
  }

  void clear() {
    while (!queuedFetches.isEmpty()) {
      discardLastFetch();
    }
  }

  @Override
  public void close() {
    workers.forEach(Worker::close);
  }

  private void discardLastFetch() {
    Fetch fetch = queuedFetches.removeLast();
    if (fetch.result != null) {
      idleFetches.push(fetch);
    }
  }
}

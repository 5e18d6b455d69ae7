package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.history.Answer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/** Passes decisions, with the values of their requests, in batches to a consumer on an executor. */
final class DecisionQueue {
  /** Reused once its batch is consumed. */
  static final class Decision {
    final RequestValues values = new RequestValues();
    long number;
    int accountNumber;
    Reason reason = Reason.OK;
  }

  private static final int BATCH_SIZE = 1024;
  private static final int BATCH_COUNT = 16;

  private final class Batch implements Runnable {
    final Decision[] decisions =
        Stream.generate(Decision::new).limit(BATCH_SIZE).toArray(Decision[]::new);
    CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
    int size;

    @Override
    public void run() {
      consumer.accept(decisions, size);
    }

    void awaitCompletion() {
      try {
        completion.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }

  /** From the oldest. The last one is being filled. */
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();

  private final RequestDays days;
  private final ObjIntConsumer<Decision[]> consumer;
  private Executor executor = Runnable::run;
  private int lastBatchSize;

  /** {@code consumer} gets a batch and its size. */
  DecisionQueue(RequestDays days, ObjIntConsumer<Decision[]> consumer) {
    this.days = days;
    this.consumer = consumer;
    batches.add(new Batch());
  }

  /** {@code newExecutor} must run its tasks one at a time, in order. */
  void setExecutor(Executor newExecutor) {
    executor = newExecutor;
    while (batches.size() < BATCH_COUNT) {
      batches.addFirst(new Batch());
    }
  }

  /** Throws what the consumer has thrown for an earlier batch. */
  void addDecision(GeneratedRequest request, Answer answer) {
    Decision decision = batches.getLast().decisions[lastBatchSize++];
    request.copyValuesTo(decision.values, days).sequence = answer.getSequence();
    decision.number = request.getNumber();
    decision.accountNumber = request.getAccountNumber();
    decision.reason = answer.getReason();
    if (lastBatchSize == BATCH_SIZE) {
      submitBatch();
    }
  }

  void awaitDecisions() {
    if (lastBatchSize > 0) {
      submitBatch();
    }
    batches.forEach(Batch::awaitCompletion);
  }

  private void submitBatch() {
    Batch batch = batches.getLast();
    batch.size = lastBatchSize;
    batch.completion = CompletableFuture.runAsync(batch, executor);
    lastBatchSize = 0;
    batches.addLast(batches.removeFirst());
    batches.getLast().awaitCompletion();
  }
}

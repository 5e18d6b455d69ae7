package dev.orderpipe.workload.check;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * Passes decisions in batches to a consumer. One executor computes the values of their requests,
 * and another runs the consumer, so that each takes about a third of the checker's time.
 */
final class CheckPipeline {
  /** Reused once its batch is consumed. */
  static final class Decision {
    final RequestValues values = new RequestValues();
    long number;
    int accountNumber;
    int partition;
    Reason reason = Reason.OK;
  }

  private static final int BATCH_SIZE = 1024;
  private static final int BATCH_COUNT = 32;

  private final class Batch {
    final GeneratedRequest request = new GeneratedRequest(workload);
    final long[] numbers = new long[BATCH_SIZE];
    final long[] sequences = new long[BATCH_SIZE];
    final int[] partitions = new int[BATCH_SIZE];
    final byte[] reasonCodes = new byte[BATCH_SIZE];
    final Decision[] decisions =
        Stream.generate(Decision::new).limit(BATCH_SIZE).toArray(Decision[]::new);
    CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);
    int size;

    void computeDecisions() {
      for (int index = 0; index < size; index++) {
        Decision decision = decisions[index];
        decision.number = numbers[index];
        decision.partition = partitions[index];
        request.moveTo(decision.number).copyValuesTo(decision.values, days).sequence =
            sequences[index];
        decision.accountNumber = request.getAccountNumber();
        decision.reason = Objects.requireNonNull(Reason.fromCode(reasonCodes[index]));
      }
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

  private final Workload workload;
  private final RequestDays days;
  private final ObjIntConsumer<Decision[]> consumer;
  private Executor valueExecutor = Runnable::run;
  private Executor consumerExecutor = Runnable::run;
  private int lastBatchSize;

  /** {@code consumer} gets a batch and its size. */
  CheckPipeline(Workload workload, RequestDays days, ObjIntConsumer<Decision[]> consumer) {
    this.workload = workload;
    this.days = days;
    this.consumer = consumer;
    batches.add(new Batch());
  }

  /** Each must run its tasks one at a time, in order. */
  void setExecutors(Executor forValues, Executor forConsumer) {
    valueExecutor = forValues;
    consumerExecutor = forConsumer;
    while (batches.size() < BATCH_COUNT) {
      batches.addFirst(new Batch());
    }
  }

  /** Throws what the consumer has thrown for an earlier batch. */
  void addDecision(int partition, long number, Answer answer) {
    Batch batch = batches.getLast();
    batch.numbers[lastBatchSize] = number;
    batch.partitions[lastBatchSize] = partition;
    batch.sequences[lastBatchSize] = answer.getSequence();
    batch.reasonCodes[lastBatchSize] = answer.getReason().code();
    if (++lastBatchSize == BATCH_SIZE) {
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
    CompletableFuture<Void> computation =
        CompletableFuture.runAsync(batch::computeDecisions, valueExecutor);
    batch.completion =
        CompletableFuture.runAsync(
            () -> {
              computation.join();
              consumer.accept(batch.decisions, batch.size);
            },
            consumerExecutor);
    lastBatchSize = 0;
    batches.addLast(batches.removeFirst());
    batches.getLast().awaitCompletion();
  }
}

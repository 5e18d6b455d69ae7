package dev.orderpipe.gateway.fix;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.gateway.dispatch.Dispatcher.Submission;
import dev.orderpipe.protocol.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Submits one session's requests for one partition in the order of arrival, and bounds their
 * number. Called on that session's thread.
 */
final class PartitionQueue {
  private final Semaphore requestPermits;
  private final boolean blocksWhenFull;

  /** Completes when the latest request is submitted. A resend's search delays its successors. */
  private CompletableFuture<?> lastSubmitted = completedFuture(null);

  /** Blocking slows the client down, but also delays its requests for any other partition. */
  PartitionQueue(int maxUnansweredRequests, boolean blocksWhenFull) {
    requestPermits = new Semaphore(maxUnansweredRequests);
    this.blocksWhenFull = blocksWhenFull;
  }

  /** The result completes when {@code answerHandler} has returned. */
  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped into the result.
  CompletableFuture<Void> addRequest(
      Supplier<CompletableFuture<Submission>> preparation, Consumer<Answer> answerHandler) {
    if (blocksWhenFull) {
      requestPermits.acquireUninterruptibly();
    } else if (!requestPermits.tryAcquire()) {
      return completedFuture(new Answer.Undecided(Reason.OVERLOADED)).thenAccept(answerHandler);
    }
    CompletableFuture<CompletableFuture<Void>> submitted =
        lastSubmitted.thenCombine(
            preparation.get(),
            (_, submission) ->
                submission
                    .submit()
                    .whenComplete((_, _) -> requestPermits.release())
                    .thenAccept(answerHandler));
    lastSubmitted = submitted.handle((_, _) -> this);
    return submitted.thenCompose(answered -> answered);
  }
}

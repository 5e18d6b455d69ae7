package dev.orderpipe.gateway.fix;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.gateway.dispatch.Dispatcher.Submission;
import dev.orderpipe.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PartitionQueueTest {
  private static final Answer FIRST_ANSWER = new Answer.Undecided(Reason.TIMEOUT);
  private static final Answer SECOND_ANSWER = new Answer.Undecided(Reason.UNAVAILABLE);

  private final List<Answer> answers = new ArrayList<>();
  private final CompletableFuture<Submission> search = new CompletableFuture<>();

  @Test
  void submitsInTheOrderOfArrivalAlthoughASearchIsSlow() {
    PartitionQueue queue = new PartitionQueue(2, /* blocksWhenFull= */ false);
    assertThat(queue.addRequest(() -> search, answers::add)).isNotDone();
    assertThat(addPreparedRequest(queue)).isNotDone();

    search.complete(() -> completedFuture(FIRST_ANSWER));

    assertThat(answers).containsExactly(FIRST_ANSWER, SECOND_ANSWER);
  }

  @Test
  void refusesWithoutBlockingWhileItIsFull() {
    PartitionQueue queue = new PartitionQueue(1, /* blocksWhenFull= */ false);
    assertThat(queue.addRequest(() -> search, answers::add)).isNotDone();

    assertThat(addPreparedRequest(queue)).isCompleted();
    search.complete(() -> completedFuture(FIRST_ANSWER));
    assertThat(addPreparedRequest(queue)).isCompleted();

    assertThat(answers)
        .containsExactly(new Answer.Undecided(Reason.OVERLOADED), FIRST_ANSWER, SECOND_ANSWER);
  }

  private CompletableFuture<Void> addPreparedRequest(PartitionQueue queue) {
    Submission submission = () -> completedFuture(SECOND_ANSWER);
    return queue.addRequest(() -> completedFuture(submission), answers::add);
  }
}

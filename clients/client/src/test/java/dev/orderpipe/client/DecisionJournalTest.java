package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Reason;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DecisionJournalTest {
  private static final int DECISION_COUNT = 20_000;

  private long standbySequence;

  /** So many partitions leave each the smallest journal, which holds about 5,000 decisions. */
  private final DecisionJournal journal =
      new DecisionJournal(() -> standbySequence, /* partitionCount= */ 1024);

  @Test
  void listsTheRequestsAfterTheForkWhileTheStandbyKeepsUp() {
    for (int sequence = 1; sequence <= DECISION_COUNT; sequence++) {
      standbySequence = Math.max(0, sequence - 1000);
      addDeposit(sequence);
    }
    journal.addDecision(
        DECISION_COUNT + 1, Reason.OK, new Request().setDecisionQuery(1, "D-1").getRecord(), 0);

    DataLoss loss = journal.takeLoss(0, 7, standbySequence);

    assertThat(loss.isComplete()).isTrue();
    assertThat(loss.decisions())
        .hasSize(1000)
        .allMatch(lost -> lost.readRequest().getId().equals("D-" + lost.getSequence()));
    assertThat(journal.takeLoss(0, 8, 0).isEmpty()).isTrue();
  }

  @Test
  void admitsThatItHasOverflowed() {
    IntStream.rangeClosed(1, DECISION_COUNT).forEach(this::addDeposit);

    DataLoss loss = journal.takeLoss(0, 7, 10);

    assertThat(loss.isComplete()).isFalse();
    assertThat(loss.decisions())
        .hasSizeBetween(1000, DECISION_COUNT / 2)
        .last()
        .extracting(LostDecision::getSequence)
        .isEqualTo((long) DECISION_COUNT);
  }

  @Test
  void admitsALossFromBeforeItKnewOfTheStandby() {
    standbySequence = DecisionJournal.NO_STANDBY;
    addDeposit(5);

    assertThat(journal.takeLoss(0, 7, 4).isEmpty()).isFalse();
  }

  private void addDeposit(int sequence) {
    journal.addDecision(
        sequence, Reason.OK, new Request().setDeposit(1, "D-" + sequence, 1).getRecord(), 0);
  }
}

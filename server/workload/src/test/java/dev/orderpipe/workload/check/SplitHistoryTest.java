package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.history.Answer;
import org.junit.jupiter.api.Test;

class SplitHistoryTest {
  private final RecordedRun run = new RecordedRun(7, 1, Long.MAX_VALUE, RecordedRun.ALL_TYPES);

  SplitHistoryTest() {
    run.recordAnswers(
        number -> {
          switch (number) {
            case 1010, 4020 -> run.cluster.splitInHalf(0);
            case 2030, 6040 -> run.cluster.splitInHalf(run.cluster.map.getPartitionCount() - 1);
            case 3000, 6000 -> run.cluster.expireOrders();
            case 5000 -> run.cluster.changeDay(ReferenceCluster.FIRST_DAY + 1);
            default -> {}
          }
          return run.submit(number);
        });
  }

  @Test
  void acceptsACorrectHistoryWithSplits() {
    assertThat(run.checkHistory().uncheckedCount()).isZero();
    assertThat(run.cluster.map.getPartitionCount()).isEqualTo(5);
  }

  @Test
  void rejectsAChildThatHasLostAnOrder() {
    Answer answer = run.answers[findAcceptedCancelOfChild()];
    answer.setResult(Reason.UNKNOWN_ORDER, answer.getSequence(), false, false);

    assertThatThrownBy(run::checkHistory)
        .isInstanceOf(PromiseViolationException.class)
        .hasMessageContaining("expected ok");
  }

  @Test
  void rejectsADecisionOfTheFormerOwner() {
    run.answers[findAcceptedCancelOfChild()].setPartition(0);

    assertThatThrownBy(run::checkHistory)
        .isInstanceOf(PromiseViolationException.class)
        .hasMessageContaining("from partition 0");
  }

  private int findAcceptedCancelOfChild() {
    return run.findNumber(
        number ->
            number >= 1200
                && run.getRequest(number).getType() == RecordType.CANCEL
                && run.answers[number].getReason() == Reason.OK
                && !run.answers[number].isDuplicate()
                && run.cluster.map.getPartition(run.getRequest(number).getAccount()) == 1);
  }
}

package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.RequestValues;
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
  void childOfAnEarlierSplitLearnsTheDateFromItsOwnLog() {
    ClusterRules rules = new ClusterRules(1, 30, Long.MAX_VALUE);
    ControlLog parentControls = new ControlLog();
    ControlLog childControls = new ControlLog(parentControls, 10);
    PartitionModel child =
        new PartitionModel(30, parentControls, new PartitionLimits(rules, true))
            .createChild(new Split(0, 1, 1, 10), childControls);
    child.applyForksBefore(Long.MAX_VALUE);
    childControls.addDayChange(2, 20270102);
    RequestValues order = new RequestValues().reset(RecordType.ORDER, 1);
    order.sequence = 20;
    order.day = 20270101;

    assertThat(child.applyRequest(order, null, /* isFunded= */ true, Reason.DAY_CLOSED))
        .isEqualTo(Reason.DAY_CLOSED);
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

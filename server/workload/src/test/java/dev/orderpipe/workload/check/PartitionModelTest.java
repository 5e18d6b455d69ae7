package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.RequestType;
import dev.orderpipe.workload.generator.BackOfficeMix;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestMix;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.history.Answer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionModelTest {
  private static final Traffic TRAFFIC =
      Traffic.STANDARD.withMix(
          new RequestMix(42, 36, 2, 8, 100, 2000, new BackOfficeMix(8, 2, 2, 3)));

  private final PartitionModel model = new PartitionModel(Long.MAX_VALUE);
  private final ModelAccount account = new ModelAccount();
  private final RecordedRun run = new RecordedRun(1, 1, Long.MAX_VALUE, TRAFFIC);
  private final List<GeneratedRequest> orderAndFill =
      findOrderAndFill(run, /* isRepeatable= */ true);
  private final List<GeneratedRequest> uniqueOrderAndFill =
      findOrderAndFill(run, /* isRepeatable= */ false);
  private final ModelChecker checker =
      new ModelChecker(run.workload, new ClusterRules(1, 30, Long.MAX_VALUE));

  @ParameterizedTest
  @CsvSource({
    "1, 1, LATE_FILL, OK",
    "1, 2, OK, LATE_FILL",
    "1, 3, LATE_FILL, LATE_FILL",
    "1, 3, OK, LATE_FILL",
    "1, 30, OK, LATE_FILL",
    "30, 30, LATE_FILL, OK"
  })
  void fillIsLateIfAnEarlierDayHasItsOrderId(
      int firstDay, int lastDay, Reason answered, Reason expected) {
    model.addAccount(account, new AccountSnapshot(Long.MAX_VALUE, 0, 0, 0));
    IntStream.of(firstDay, lastDay)
        .distinct()
        .forEach(day -> applyRequest(orderAndFill.getFirst(), day, Reason.OK));

    assertThat(applyRequest(orderAndFill.getLast(), lastDay, answered)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "30, 1, 30, 1",
    "2, 1, 30, 1",
    "3, 1, 3, 1",
    "30, 1, 32, 4194304",
    "30, 1, 31, 4194305",
    "30, 1, 32, 4194305",
    "2, 4194305, 2, 4194305",
    "3, 4194305, 3, 4194305"
  })
  void rejectsLateFillOfAnOpenOrderWithAUniqueId(
      int initialDay, long initialSequence, int day, long sequence) {
    startRun(initialDay, initialSequence);

    assertFillIsViolation(day, sequence, Reason.LATE_FILL, Reason.OK);
  }

  /** The first decision, at {@code sequence}, is a fill whose order is not open. */
  private void startRun(int day, long sequence) {
    GeneratedRequest fill = uniqueOrderAndFill.getLast();
    checker.setInitialState(
        (int) fill.getAccount(), day, new AccountSnapshot(Long.MAX_VALUE, 0, 0, 0));
    checker.checkDecision(fill, createAnswer(day, sequence, Reason.LATE_FILL));
  }

  private void checkOrderAndFill(int day, long sequence, Reason fillReason) {
    checker.checkDecision(uniqueOrderAndFill.getFirst(), createAnswer(day, sequence, Reason.OK));
    checker.checkDecision(uniqueOrderAndFill.getLast(), createAnswer(day, sequence, fillReason));
  }

  private void assertFillIsViolation(int day, long sequence, Reason answered, Reason expected) {
    assertThatThrownBy(() -> checkOrderAndFill(day, sequence, answered))
        .isInstanceOf(PromiseViolationException.class)
        .hasMessageContaining("expected " + expected);
  }

  private static List<GeneratedRequest> findOrderAndFill(RecordedRun run, boolean isRepeatable) {
    List<GeneratedRequest> requests =
        IntStream.range(0, RecordedRun.REQUEST_COUNT).mapToObj(run::getRequest).toList();
    return requests.stream()
        .filter(order -> order.getType() == RequestType.ORDER)
        .filter(order -> (order.isUndated() && order.getRepeatableIndex() >= 0) == isRepeatable)
        .flatMap(
            order ->
                requests.stream()
                    .filter(fill -> fill.getType() == RequestType.FILL)
                    .filter(fill -> fill.getOrderKey() == order.getKey())
                    .map(fill -> List.of(order, fill)))
        .findFirst()
        .orElseThrow();
  }

  private static Answer createAnswer(int day, long sequence, Reason reason) {
    return new Answer().setTimes(day, 0).setResult(reason, sequence, false, false);
  }

  private Reason applyRequest(GeneratedRequest request, int day, Reason answered) {
    return model.applyRequest(request, account, createAnswer(day, 1, answered));
  }
}

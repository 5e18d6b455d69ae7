package dev.orderpipe.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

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
    RecordedRun run = new RecordedRun(1, 1, Long.MAX_VALUE, TRAFFIC);
    List<GeneratedRequest> requests =
        IntStream.range(0, RecordedRun.REQUEST_COUNT).mapToObj(run::getRequest).toList();
    List<GeneratedRequest> orderAndFill =
        requests.stream()
            .filter(order -> order.getType() == RequestType.ORDER)
            .filter(order -> order.isUndated() && order.getRepeatableIndex() >= 0)
            .flatMap(
                order ->
                    requests.stream()
                        .filter(fill -> fill.getType() == RequestType.FILL)
                        .filter(fill -> fill.getOrderKey() == order.getKey())
                        .map(fill -> List.of(order, fill)))
            .findFirst()
            .orElseThrow();
    model.addAccount(account, new AccountSnapshot(Long.MAX_VALUE, 0, 0, 0));
    IntStream.of(firstDay, lastDay)
        .distinct()
        .forEach(day -> applyRequest(orderAndFill.getFirst(), day, Reason.OK));

    assertThat(applyRequest(orderAndFill.getLast(), lastDay, answered)).isEqualTo(expected);
  }

  private Reason applyRequest(GeneratedRequest request, int day, Reason answered) {
    return model.applyRequest(
        request, account, new Answer().setTimes(day, 0).setResult(answered, 1, false, false));
  }
}

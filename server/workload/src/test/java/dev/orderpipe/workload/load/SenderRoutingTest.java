package dev.orderpipe.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.generator.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SenderRoutingTest {
  private static final int REQUEST_COUNT = 1_000_000;
  private static final int SENDER_COUNT = 6;

  private final LoadScope scope = new LoadScope(new Range(3, 22), new Range(1, 10), SENDER_COUNT);
  private final Workload workload =
      new Workload(1, Traffic.STANDARD, scope.gateways(), scope.accounts());
  private final List<int[]> gatewayIds = scope.divideGateways(workload, false);

  /** With the larger step, a sender lags the others by more than the ring of masks. */
  @ParameterizedTest
  @ValueSource(ints = {25, REQUEST_COUNT})
  void givesEachRequestToTheSenderOfItsGatewayAndBalancesThem(int step) {
    SenderRouting routing = new SenderRouting(workload, gatewayIds);
    List<SenderRouting.Cursor> cursors =
        IntStream.range(0, SENDER_COUNT).mapToObj(routing::createCursor).toList();
    GeneratedRequest request = new GeneratedRequest(workload);
    int[] counts = new int[SENDER_COUNT];
    int misroutedCount = 0;

    for (int end = step; end <= REQUEST_COUNT; end += step) {
      for (int sender = 0; sender < SENDER_COUNT; sender++) {
        SenderRouting.Cursor cursor = cursors.get(sender);
        for (long number = cursor.pollNumber(end); number >= 0; number = cursor.pollNumber(end)) {
          int gatewayId = request.moveTo(number).getGatewayId();
          boolean isOwn = Arrays.binarySearch(gatewayIds.get(sender), gatewayId) >= 0;
          misroutedCount += isOwn && number >= end - step && number < end ? 0 : 1;
          counts[sender]++;
        }
      }
    }

    assertThat(misroutedCount).isZero();
    assertThat(IntStream.of(counts).sum()).isEqualTo(REQUEST_COUNT);
    assertThat(IntStream.of(counts).max().orElseThrow()).isLessThan(REQUEST_COUNT / 5);
  }
}

package dev.orderpipe.stages.order;

import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static dev.orderpipe.stages.LoggedRecord.createTradingDayChanged;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageHost;
import dev.orderpipe.stages.risk.ForwardedRequestReader;
import dev.orderpipe.stages.risk.ForwardedRequests;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The handling of batches. {@link RequestIdentityTest} has the rules. */
class OrderStateMachineTest {
  private static final String PLANNED_METRIC = "order_batches_planned_ahead_total";

  @Test
  void forwardsTheOrderKeyAndTheDayThatSelectsTheOrder() throws IOException {
    try (StageHost host = IdentityTable.createHost()) {
      host.applyRecords(List.of(createTradingDayChanged(11, 11, 10)));
      BatchReader output =
          host.applyRecords(
              List.of(
                  createOrder(11, 1L << 40, "A", 7, 5),
                  LoggedRecord.createCancel(11, 1L << 40, "C", "A"),
                  LoggedRecord.createCancel(11, 1L << 40, "D", "A").withOrderDay(10),
                  LoggedRecord.createFill(11, 1L << 40, "F", "A", 3, 4).withOrderDay(9)));
      List<ForwardedRequestReader> requests = new ArrayList<>();
      while (output.next()) {
        requests.add(ForwardedRequests.decodeRequest(output));
      }

      assertThat(requests).map(ForwardedRequestReader::getAccount).containsOnly(1L << 40);
      assertThat(requests).map(ForwardedRequestReader::getEpochDay).containsExactly(11, 11, 10, 9);
      assertThat(requests).map(ForwardedRequestReader::getQuantity).containsExactly(7L, 0L, 0L, 3L);
      assertThat(requests.stream().map(ForwardedRequestReader::getKeyHigh).distinct()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierPlanFindsWhatWasInsertedMeanwhile(boolean isPrefetch) throws IOException {
    List<LoggedRecord> first =
        List.of(createTradingDayChanged(1, 1, 1), createDeposit(1, 1, "A", 5));
    List<LoggedRecord> repeat = List.of(createDeposit(0, 1, "A", 5));
    try (StageHost host = IdentityTable.createHost()) {
      BiConsumer<Integer, List<LoggedRecord>> planner =
          isPrefetch ? host::prefetchBatch : host::planAhead;
      planner.accept(2, first);
      planner.accept(4, repeat);

      assertThat(describeBatch(host.applyRecords(first))).containsExactly("calendar", "new");
      assertThat(describeBatch(host.applyRecords(repeat))).containsExactly("retry 3");
      assertThat(host.getMetric(PLANNED_METRIC)).isEqualTo(2);
    }
  }

  @Test
  void discardsAPlanWithAnotherHashKeyOrPayload() throws IOException {
    StorageSettings settings = new StorageSettings(4, 4, 0);
    List<LoggedRecord> deposit = List.of(createDeposit(0, 1, "A", 5));
    try (StageHost host =
        new StageHost(
            (environment, store, files) ->
                OrderStateMachine.load(environment, store, settings, files))) {
      host.planAhead(2, deposit);
      host.applyRecords(List.of(createConfigure(42)));
      host.planAhead(3, List.of(createDeposit(0, 1, "B", 5)));

      assertThat(describeBatch(host.applyRecords(deposit))).containsExactly("new permanent");
      assertThat(describeBatch(host.applyRecords(deposit))).containsExactly("retry 2");
      assertThat(host.getMetric(PLANNED_METRIC)).isZero();
    }
  }

  @Test
  void publishesTheFillLevelOfThePermanentIndex() throws IOException {
    try (StageHost host = IdentityTable.createHost()) {
      host.applyRecords(
          List.of(
              createTradingDayChanged(1, 1, 1),
              LoggedRecord.createUndatedIdLimit(50),
              createDeposit(0, 1, "A", 5),
              createDeposit(1, 1, "B", 5)));
      host.reloadFromSnapshot();

      assertThat(host.getMetric("order_undated_ids")).isEqualTo(1);
      assertThat(host.getMetric("order_undated_id_capacity")).isEqualTo(50);
    }
  }

  private static List<String> describeBatch(BatchReader batch) {
    List<String> descriptions = new ArrayList<>();
    while (batch.next()) {
      descriptions.add(IdentityTable.describeOutput(batch, sequence -> sequence));
    }
    return descriptions;
  }
}

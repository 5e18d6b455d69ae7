package dev.orderpipe.stages.order;

import static dev.orderpipe.stages.LoggedRecord.GATEWAY;
import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDecisionQuery;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.DatedDecisionDecoder;
import dev.orderpipe.protocol.record.DecisionDecoder;
import dev.orderpipe.protocol.record.NewCancelDecoder;
import dev.orderpipe.protocol.record.NewDepositDecoder;
import dev.orderpipe.protocol.record.NewOrderDecoder;
import dev.orderpipe.protocol.record.OrderFields;
import dev.orderpipe.protocol.record.RetryDecoder;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageHost;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderStateMachineTest {
  private static final StorageSettings SETTINGS = new StorageSettings(4, 4, 0);
  private static final long ACCOUNT = 17;

  private final List<LoggedRecord> inputs = new ArrayList<>();
  private final List<String> expectedOutputs = new ArrayList<>();

  @BeforeEach
  void configure() {
    expectOutput(createConfigure(42), "copy");
  }

  @Test
  void sameIdentityIsRetryOrConflict() throws IOException {
    long first = expectOutput(createOrder(1, ACCOUNT, "A", 10, 5), "order 17 10x5");
    expectOutput(createOrder(1, ACCOUNT, "A", 10, 5).withSession(2), "retry " + first);
    expectOutput(createOrder(1, ACCOUNT, "A", 11, 5), "id_conflict");
    expectOutput(createDeposit(1, ACCOUNT, "A", 10), "id_conflict");
    expectOutput(createOrder(1, ACCOUNT, "A", 10, 5), "retry " + first);
    expectOutput(createOrder(1, 18, "A", 10, 5), "order 18 10x5");
    expectOutput(createDeposit(1, ACCOUNT, "a", 7), "deposit 17 7");
    assertOutputs();
  }

  @Test
  void cancelIsIdentifiedByItsOrderId() throws IOException {
    long cancel = expectOutput(createCancel(1, ACCOUNT, "C", "A"), "cancel 17");
    expectOutput(createCancel(1, ACCOUNT, "C", "A"), "retry " + cancel);
    expectOutput(createCancel(1, ACCOUNT, "C", "B"), "id_conflict");
    expectOutput(createCancel(1, 18, "C", "C"), "cancel 18");
    assertOutputs();
  }

  @Test
  void closedDayAnswersRetriesUntilTheNextOneCloses() throws IOException {
    long first = expectOutput(createDeposit(1, ACCOUNT, "A", 5), "deposit 17 5");
    expectOutput(createEndOfDay(1), "copy");
    expectOutput(createDeposit(1, ACCOUNT, "A", 5), "retry " + first);
    long late = expectOutput(createDeposit(1, ACCOUNT, "B", 5), "day_closed");
    expectOutput(createDeposit(1, ACCOUNT, "B", 5), "retry " + late);
    long reused = expectOutput(createDeposit(2, ACCOUNT, "A", 6), "deposit 17 6");
    expectOutput(createEndOfDay(2), "copy");
    expectOutput(createDeposit(1, ACCOUNT, "A", 5), "day_expired");
    expectOutput(createDecisionQuery(1, ACCOUNT, "A"), "day_expired");
    expectOutput(createDeposit(2, ACCOUNT, "A", 6), "retry " + reused);
    assertOutputs();
  }

  @Test
  void onlyTheCurrentDayCanBeClosed() throws IOException {
    expectOutput(createEndOfDay(2), "malformed");
    expectOutput(createEndOfDay(1).withSession(GATEWAY), "not_permitted");
    expectOutput(createEndOfDay(1).withSession(Sessions.SEQUENCER), "copy");
    expectOutput(createEndOfDay(1), "day_closed");
    assertOutputs();
  }

  @Test
  void malformedRequestsAndQueriesLeaveTheIdUnused() throws IOException {
    expectOutput(createDeposit(1, ACCOUNT, "A", 0), "malformed");
    expectOutput(createDeposit(0, ACCOUNT, "A", 5), "malformed");
    expectOutput(createDeposit(2, ACCOUNT, "A", 5), "malformed");
    expectOutput(createDecisionQuery(1, ACCOUNT, "A"), "not_found");
    long first = expectOutput(createDeposit(1, ACCOUNT, "A", 5), "deposit 17 5");
    expectOutput(createDecisionQuery(1, ACCOUNT, "A"), "retry " + first);
    assertOutputs();
  }

  @Test
  void secondHashKeyIsIgnored() throws IOException {
    long first = expectOutput(createDeposit(1, ACCOUNT, "A", 5), "deposit 17 5");
    expectOutput(createConfigure(43), "copy");
    expectOutput(createDeposit(1, ACCOUNT, "A", 5), "retry " + first);
    assertOutputs();
  }

  @Test
  void firstIdIsFoundAfterItHasLeftMemory() throws IOException {
    String id = "x".repeat(64);
    long first = expectOutput(createOrder(1, ACCOUNT, id, 1, 1), "order 17 1x1");
    for (int i = 0; i < 200; i++) {
      expectOutput(createDeposit(1, ACCOUNT, "D" + i, 1), "deposit 17 1");
    }
    expectOutput(createOrder(1, ACCOUNT, id, 1, 1), "retry " + first);

    assertOutputs();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesEarlierPlansUnlessTheDayHasChanged(boolean isPrefetch) throws IOException {
    List<LoggedRecord> first = List.of(createDeposit(1, ACCOUNT, "A", 5));
    List<LoggedRecord> repeat = List.of(createDeposit(1, ACCOUNT, "A", 5).withoutDate());
    try (StageHost host = createHost()) {
      host.applyRecords(inputs);
      BiConsumer<Integer, List<LoggedRecord>> planner =
          isPrefetch ? host::prefetchBatch : host::planAhead;
      planner.accept(2, first);
      planner.accept(3, repeat);
      planner.accept(5, repeat);
      assertThat(describeBatch(host.applyRecords(first))).containsExactly("deposit 17 5");
      assertThat(describeBatch(host.applyRecords(repeat))).containsExactly("retry 2");
      host.applyRecords(List.of(createEndOfDay(1)));
      assertThat(describeBatch(host.applyRecords(repeat))).containsExactly("ambiguous_day");
      assertThat(host.getMetric("order_batches_planned_ahead_total")).isEqualTo(2);
    }
  }

  /** Returns the sequence number of {@code input}. */
  private long expectOutput(LoggedRecord input, String output) {
    inputs.add(input);
    expectedOutputs.add(output);
    return inputs.size();
  }

  /** Applies the inputs as one batch, and also one by one with a reload after each. */
  private void assertOutputs() throws IOException {
    try (StageHost batched = createHost();
        StageHost reloaded = createHost()) {
      assertThat(describeBatch(batched.applyRecords(inputs))).isEqualTo(expectedOutputs);
      for (LoggedRecord input : inputs) {
        reloaded.applyRecords(List.of(input));
        reloaded.reloadFromSnapshot();
      }
      assertThat(reloaded.getStageDigest()).isEqualTo(batched.getStageDigest());
    }
  }

  private static StageHost createHost() throws IOException {
    return new StageHost(
        (environment, store, files) -> OrderStateMachine.load(environment, store, SETTINGS, files));
  }

  private static List<String> describeBatch(BatchReader batch) {
    List<String> descriptions = new ArrayList<>();
    while (batch.next()) {
      descriptions.add(describeRecord(batch));
    }
    return descriptions;
  }

  private static String describeRecord(BatchReader batch) {
    Buffer buffer = batch.getBuffer();
    int offset = batch.getBodyOffset();
    int length = batch.getBodyLength();
    NewOrderDecoder order = new NewOrderDecoder().wrap(buffer, offset, length, 0);
    NewCancelDecoder cancel = new NewCancelDecoder().wrap(buffer, offset, length, 0);
    NewDepositDecoder deposit = new NewDepositDecoder().wrap(buffer, offset, length, 0);
    RetryDecoder retry = new RetryDecoder().wrap(buffer, offset, length, 0);
    DecisionDecoder decision = new DecisionDecoder().wrap(buffer, offset, length, 0);
    return switch (batch.getType()) {
      case NewOrderDecoder.TEMPLATE_ID -> {
        OrderFields fields = new OrderFields();
        fields.readOrder(batch);
        yield "order " + order.account() + " " + fields.getQuantity() + "x" + fields.getPrice();
      }
      case NewCancelDecoder.TEMPLATE_ID -> "cancel " + cancel.account();
      case NewDepositDecoder.TEMPLATE_ID -> "deposit " + deposit.account() + " " + deposit.amount();
      case RetryDecoder.TEMPLATE_ID -> "retry " + retry.originalSequence();
      case DecisionDecoder.TEMPLATE_ID, DatedDecisionDecoder.TEMPLATE_ID ->
          String.valueOf(Reason.fromCode(decision.reason()));
      default -> "copy";
    };
  }
}

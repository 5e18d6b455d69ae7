package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDecisionQuery;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createFill;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static dev.orderpipe.stages.LoggedRecord.createSessionOpened;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.FillEncoder;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RulesVersion;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.stages.StageHost;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the totals of order status queries with a map. A run has 64 fills. */
class FillHistoryTest {
  private static final int PRICE = 3;

  private record Order(int day, String id) {}

  private final StageChain chain = new StageChain(new StorageSettings(8, 8, Long.MAX_VALUE));
  private final StageHost risk = chain.getStage(Role.RISK);
  private final Map<Order, Long> quantitiesByOrder = new HashMap<>();
  private final List<LoggedRecord> batch = new ArrayList<>();
  private final List<Long> expectedQuantities = new ArrayList<>();
  private int day = 1;
  private int idCount;

  FillHistoryTest() throws IOException {
    batch.add(createConfigure(1));
    batch.add(createSessionOpened(RulesVersion.CURRENT));
    batch.add(createDeposit(1, 1, "D", 1_000_000_000));
    applyBatch();
  }

  @AfterEach
  void closeChain() {
    chain.close();
  }

  /** Few IDs give an order many blocks of fills, and many IDs overflow the table of totals. */
  @ParameterizedTest
  @CsvSource({"3, 300", "100, 1000", "2000, 9000"})
  void everyKeptOrderHasItsTotals(int orderCount, int requestsPerDay) throws IOException {
    Random random = new Random(orderCount);
    for (int index = 1; index <= 4 * requestsPerDay; index++) {
      addRandomRequest(random, "A" + random.nextInt(orderCount));
      if (index % requestsPerDay == 0) {
        batch.add(createEndOfDay(day++));
      }
      if (random.nextInt(150) == 0) {
        applyBatch();
      } else if (random.nextInt(1000) == 0) {
        risk.reloadFromSnapshot();
      }
    }
    applyBatch();
  }

  @Test
  void aDaysFilesAreDroppedAtItsSecondClose() throws IOException {
    for (int index = 0; index < 30 * 64; index++) {
      addFill(new Order(1, "A"), 1);
      applyBatch();
    }
    assertThat(closeDayAndCountFiles()).isGreaterThan(30);
    assertThat(closeDayAndCountFiles()).isLessThan(10);
  }

  private int closeDayAndCountFiles() throws IOException {
    batch.add(createEndOfDay(day++));
    applyBatch();
    risk.reloadFromSnapshot();
    return risk.getSnapshotFileCount();
  }

  private void addRandomRequest(Random random, String orderId) {
    Order order = new Order(Math.max(1, day - random.nextInt(2)), orderId);
    switch (random.nextInt(10)) {
      case 0 -> {
        batch.add(createOrder(day, 1, orderId, 10, PRICE));
        quantitiesByOrder.putIfAbsent(new Order(day, orderId), 0L);
      }
      case 1 -> batch.add(createCancel(day, 1, "C" + idCount++, orderId));
      case 2, 3, 4, 5 -> addFill(order, random.nextInt(1, 6));
      default -> addQuery(order);
    }
  }

  private void addFill(Order order, long quantity) {
    LoggedRecord fill = createFill(day, 1, "F" + idCount++, order.id(), quantity, PRICE);
    new FillEncoder().wrap(fill.body(), 0).orderDay(order.day());
    batch.add(fill);
    quantitiesByOrder.computeIfPresent(order, (_, total) -> total + quantity);
  }

  private void addQuery(Order order) {
    if (quantitiesByOrder.containsKey(order)) {
      batch.add(
          createDecisionQuery(order.day(), 1, order.id()).withType(RecordType.ORDER_STATUS_QUERY));
      expectedQuantities.add(quantitiesByOrder.get(order));
    }
  }

  private void applyBatch() throws IOException {
    BatchReader output = risk.applyBatch(chain.getStage(Role.ORDER).applyRecords(batch));
    List<Long> quantities = new ArrayList<>();
    OrderStateDecoder state = new OrderStateDecoder();
    while (output.next()) {
      if (output.getRecordType() == RecordType.ORDER_STATE) {
        state.wrap(output.getBuffer(), output.getBodyOffset(), output.getBodyLength(), 0);
        quantities.add(state.filledQuantity());
        assertThat(Math.max(0, state.filledValue())).isEqualTo(state.filledQuantity() * PRICE);
      }
    }
    assertThat(quantities).isEqualTo(expectedQuantities);
    batch.clear();
    expectedQuantities.clear();
  }
}

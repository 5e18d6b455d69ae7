package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.systemtests.RecordedLedger.OpenOrder;
import dev.orderpipe.systemtests.RecordedRelease.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrates what the releases stored before a SIGKILL under load, with faults and chosen clocks. */
@ParameterizedClass
@ValueSource(strings = {"4346c72-uneven-logs", "5851d0f4", "202164c2"})
class SimulatedUpgradeTest {
  private static final int[] ALL_MACHINES = {0, 1, 2};
  private static final long FIX_ACCOUNT = 21;
  private static final long FIX_PRICE = 100_000;
  private static final int INTERRUPTION_COUNT = 40;

  @Parameter private String releaseName;
  @TempDir private Path directory;
  private RecordedRelease release;
  private List<Row> rows;
  private SimulatedUpgrade cluster;

  @BeforeEach
  void unpackRelease() throws Exception {
    release = RecordedRelease.unpack(releaseName, directory);
    rows = release.readRequests();
    cluster = new SimulatedUpgrade(release, /* seed= */ 1);
  }

  @Test
  void keepsAllDecisionsAndOpenOrders() throws IOException {
    startAllMachines();
    RecordedLedger ledger = retryAllRequests();
    restartAllMachines(Duration.ZERO);
    assertAccounts(ledger);

    int day = cluster.getCurrentDay();
    List<Request> requests = new ArrayList<>();
    for (OpenOrder order : ledger.listOpenOrders()) {
      long account = order.row().getAccount();
      String id = order.row().getId();
      int orderDay = requests.size() % 3 == 1 && isAcknowledged(id) ? day : Request.UNDATED;
      Request request =
          requests.size() % 3 == 0
              ? new Request().setCancel(account, "X" + id, id)
              : new Request()
                  .setFill(
                      account,
                      "X" + id,
                      id,
                      order.quantity(),
                      order.row().getMoney("price"),
                      orderDay);
      requests.add(request.setTradingDay(requests.size() % 2 == 0 ? day : Request.UNDATED));
    }

    assertThat(cluster.submitRequests(requests))
        .hasSizeGreaterThan(100)
        .allMatch(result -> result.getReason() == Reason.OK && !result.isDuplicate());
    for (long account : ledger.getAccounts()) {
      assertThat(queryAccount(account).getOpenOrderCount()).isZero();
    }
  }

  @Test
  void keepsTheControls() throws IOException {
    startAllMachines();

    assertThat(submitOrder(/* account= */ 3, /* quantity= */ 1)).isEqualTo(Reason.KILL_SWITCH);
    assertThat(submitOrder(FIX_ACCOUNT, /* quantity= */ 13)).isEqualTo(Reason.QUANTITY_LIMIT);
    assertThat(submitOrder(FIX_ACCOUNT, /* quantity= */ 12)).isEqualTo(Reason.OK);
  }

  @Test
  void answersQueriesAndConflictsOfOldIds() throws IOException {
    startAllMachines();
    int day = cluster.getCurrentDay();

    for (int queryDay : List.of(Request.UNDATED, day)) {
      Result decision =
          cluster.submitRequest(
              new Request().setDecisionQuery(FIX_ACCOUNT, "FIX-1").setTradingDay(queryDay));
      Result open =
          cluster.submitRequest(
              new Request().setOrderStatusQuery(FIX_ACCOUNT, "FIX-1").setTradingDay(queryDay));
      Result cancelled =
          cluster.submitRequest(
              new Request().setOrderStatusQuery(FIX_ACCOUNT, "FIX-2").setTradingDay(queryDay));
      Result conflict =
          cluster.submitRequest(
              new Request().setDeposit(FIX_ACCOUNT, "FIX-1", 1).setTradingDay(queryDay));

      assertThat(decision.isDuplicate()).isTrue();
      assertThat(open.getOrderState().status()).isEqualTo(OrderStatus.OPEN);
      assertThat(open.getOrderState().sequence()).isEqualTo(decision.getSequence());
      assertThat(cancelled.getOrderState().status())
          .isIn(OrderStatus.CANCELLED, OrderStatus.CLOSED);
      assertThat(conflict.getReason()).isEqualTo(Reason.ID_CONFLICT);
    }
  }

  /** A FIX resend has the date of its original's TransactTime, or that of a new one. */
  @Test
  void executesNoOldRequestAgainOnAnyLaterDate() throws IOException {
    startAllMachines();
    List<Row> decidedRows = rows.stream().filter(row -> row.sequence() != 0).toList();
    int upgradeDay = cluster.getCurrentDay();
    for (Request resend : createFixRequests()) {
      assertThat(cluster.submitRequest(resend.setTradingDay(upgradeDay)).isDuplicate()).isTrue();
    }

    for (int dayCount = 0; dayCount < 5; dayCount++) {
      int day = cluster.getCurrentDay();
      for (UnaryOperator<Request> form :
          List.<UnaryOperator<Request>>of(
              request -> request,
              request -> request.setTradingDay(upgradeDay),
              request -> request.setTradingDay(day).setPossibleResend(true))) {
        Stream<Request> requests =
            Stream.concat(
                decidedRows.stream().map(Row::createRequest), createFixRequests().stream());
        assertThat(cluster.submitRequests(requests.map(form).toList()))
            .allMatch(result -> result.isDuplicate() || result.getReason() == Reason.DAY_EXPIRED);
      }
      Request deposit = new Request().setDeposit(FIX_ACCOUNT, "daily", 1).setTradingDay(day);
      assertThat(cluster.submitRequest(deposit).getReason()).isEqualTo(Reason.OK);
      Request close = new Request().setEndOfDay(dayCount + 1, "operator", "test").setPartition(0);
      assertThat(cluster.submitRequest(close).getReason()).isEqualTo(Reason.OK);
      restartAllMachines(Duration.ofDays(1));
      assertThat(cluster.getCurrentDay()).isGreaterThan(day);
    }
  }

  @Test
  void executesAnOldIdAgainUnderALaterDate() throws IOException {
    cluster.advanceClocks(Duration.ofDays(3));
    startAllMachines();
    Request deposit = new Request().setDeposit(FIX_ACCOUNT, "FIX-0", 1_000_000);

    assertThat(cluster.submitRequest(deposit).isDuplicate()).isTrue();
    assertThat(queryAccount(FIX_ACCOUNT).getOpenOrderCount()).isEqualTo(1);
    cluster.submitRequest(new Request().setEndOfDay(1, "operator", "test").setPartition(0));
    cluster.submitRequest(deposit.setTradingDay(cluster.getCurrentDay()));

    assertThat(queryAccount(FIX_ACCOUNT).getBalance()).isEqualTo(2_000_000);
  }

  @ParameterizedTest
  @CsvSource({"9, 1", "24, 0"})
  void expiresTheOrdersIfTheirCloseFellIntoTheDowntime(int downtimeHours, long openOrderCount)
      throws IOException {
    LocalTime close =
        LocalTime.ofInstant(release.readTime().plus(Duration.ofHours(10)), ZoneOffset.UTC);
    cluster.setSchedule(new EndOfDaySchedule(close, ZoneOffset.UTC));
    cluster.advanceClocks(Duration.ofHours(downtimeHours));

    startAllMachines();

    assertThat(queryAccount(FIX_ACCOUNT).getOpenOrderCount()).isEqualTo(openOrderCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void migratesWhileAMachineIsDown(int replicaIndex) throws IOException {
    int[] others = IntStream.of(ALL_MACHINES).filter(other -> other != replicaIndex).toArray();
    cluster.trustDisks(others);
    cluster.startMachines(others);
    cluster.connect();
    RecordedLedger ledger = retryAllRequests();

    cluster.startMachines(replicaIndex);
    cluster.waitUntilAllServe();
    cluster.stopMachines(/* losesPower= */ false, others[0]);
    cluster.waitUntilAvailable();

    assertAccounts(ledger);
  }

  /** The first machine has the longest log, and the third lacks acknowledged requests. */
  @Test
  void migratesWithAnEmptyMachine() throws IOException {
    cluster.eraseMachine(/* replicaIndex= */ 0);
    startAllMachines();
    cluster.waitUntilAllServe();

    retryAllRequests();
  }

  /**
   * Each start continues with what the last one left, and gets further, so the kills spread over
   * all steps: the Migration record, the replay, the conversion and the first checkpoint.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsAnInterruptedMigration(boolean losesPower) throws IOException {
    SimulatedUpgrade uninterrupted = new SimulatedUpgrade(release, /* seed= */ 2);
    uninterrupted.startMachines(ALL_MACHINES);
    Duration step = uninterrupted.runUntilAvailable().dividedBy(INTERRUPTION_COUNT);

    int killCount = 0;
    while (true) {
      cluster.startMachines(ALL_MACHINES);
      cluster.waitUntil("a sequencer leads", cluster::hasLeader);
      if (cluster.runUntil(cluster::isAvailable, step.multipliedBy(killCount))) {
        break;
      }
      cluster.stopMachines(losesPower, ALL_MACHINES);
      killCount++;
    }
    cluster.connect();

    assertThat(killCount).isGreaterThan(INTERRUPTION_COUNT / 4);
    retryAllRequests();
  }

  @Test
  void convertsAgainIfAStageLosesItsFirstNewCheckpoint() throws IOException {
    startAllMachines();
    List<Request> requests = new ArrayList<>();
    for (Row row : rows) {
      if (row.isOfOpenDay() && row.getType().equals("order") && row.getAccount() == 5) {
        // After these two, an order of which only the value is stored differs from any other.
        requests.add(
            new Request()
                .setFill(5, "F" + row.getId(), row.getId(), row.getQuantity(), /* price= */ 1));
        requests.add(new Request().setCancel(5, "X" + row.getId(), row.getId()));
      }
    }
    List<Reason> originals =
        cluster.submitRequests(requests).stream().map(Result::getReason).toList();
    cluster.stopMachines(/* losesPower= */ false, ALL_MACHINES);
    cluster.deleteNewestSnapshots(Role.RISK);

    startAllMachines();

    assertThat(cluster.sumMetric("replica_discards_rewind_total")).isPositive();
    assertThat(cluster.submitRequests(requests))
        .allMatch(Result::isDuplicate)
        .map(Result::getReason)
        .isEqualTo(originals);
  }

  private void startAllMachines() throws IOException {
    cluster.startMachines(ALL_MACHINES);
    cluster.connect();
  }

  private void restartAllMachines(Duration downtime) throws IOException {
    cluster.stopMachines(/* losesPower= */ true, ALL_MACHINES);
    cluster.advanceClocks(downtime);
    startAllMachines();
  }

  /** Checks the acknowledged requests' decisions, executes the others, and checks the accounts. */
  private RecordedLedger retryAllRequests() {
    Iterator<Result> results =
        cluster.submitRequests(rows.stream().map(Row::createRequest).toList()).iterator();
    List<Row> decidedRows = new ArrayList<>();
    for (Row row : rows) {
      Result result = results.next();
      Row decided = new Row(row.fields(), result.getReason().toString(), result.getSequence());
      if (row.sequence() == 0) {
        assertThat(result.getOutcome().isDecision()).as(row.getId()).isTrue();
      } else if (row.isOfOpenDay() || row.isOfPreviousDay()) {
        assertThat(decided).isEqualTo(row);
      } else {
        assertThat(result.getReason()).as(row.getId()).isEqualTo(Reason.DAY_EXPIRED);
      }
      decidedRows.add(row.sequence() == 0 ? decided : row);
    }
    RecordedLedger ledger = new RecordedLedger(decidedRows);
    assertAccounts(ledger);
    return ledger;
  }

  private void assertAccounts(RecordedLedger ledger) {
    for (long account : ledger.getAccounts()) {
      Result state = queryAccount(account);
      assertThat(state.getBalance()).isEqualTo(ledger.getBalance(account));
      assertThat(state.getFilledExposure()).isEqualTo(ledger.getFilledExposure(account));
      assertThat(state.getExposure() - state.getFilledExposure())
          .isEqualTo(ledger.getOpenValue(account));
    }
    assertThat(cluster.sumMetric("replica_corrupt_snapshots_total")).isZero();
    assertThat(cluster.sumMetric("replica_discards_diverged_total")).isZero();
  }

  private boolean isAcknowledged(String id) {
    return rows.stream().anyMatch(row -> row.getId().equals(id) && row.sequence() != 0);
  }

  private Result queryAccount(long account) {
    return cluster.submitRequest(new Request().setAccountQuery(account));
  }

  private Reason submitOrder(long account, long quantity) {
    Request order =
        new Request()
            .setOrder(account, "N" + quantity, "A-LONG-SYMBOL", Side.BUY, quantity, /* price= */ 1);
    return cluster.submitRequest(order.setTradingDay(cluster.getCurrentDay())).getReason();
  }

  /** Returns the requests of {@code fix-requests.txt}, as the gateway passes them on. */
  private static List<Request> createFixRequests() {
    return Stream.of(
            new Request()
                .setOrder(FIX_ACCOUNT, "FIX-1", "IBM", Side.BUY, /* quantity= */ 2, FIX_PRICE),
            new Request()
                .setOrder(FIX_ACCOUNT, "FIX-2", "IBM", Side.SELL, /* quantity= */ 3, FIX_PRICE),
            new Request().setCancel(FIX_ACCOUNT, "FIX-3", "FIX-2", "IBM", Side.SELL))
        .map(request -> request.setClient("desk"))
        .toList();
  }
}

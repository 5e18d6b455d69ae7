package dev.orderpipe.stages.order;

import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createFill;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static dev.orderpipe.stages.LoggedRecord.createSessionOpened;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RulesVersion;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.stages.StageHost;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.index.RequestIndex;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries after two or more closes, and fills of an order ID that several days have. */
class EarlierRequestsTest {
  private static final StorageSettings SETTINGS = new StorageSettings(4, 4, 0);
  private static final int LARGE_DAY_ENTRIES = 160;
  private static final RetentionLimits LIMITS = new RetentionLimits(LARGE_DAY_ENTRIES, 50, 300);

  /** Fills most sets of {@link OrderIdRanges} that the accounts share. */
  private static final int SATURATING_ID_COUNT = 40_000;

  private final StageChain chain =
      new StageChain(
          SETTINGS,
          (environment, store, files) ->
              OrderStateMachine.load(
                  environment,
                  store,
                  RequestIndex.preload(environment, store, SETTINGS, List.of()),
                  files,
                  LIMITS));
  private int day = 1;
  private int fillerCount;

  EarlierRequestsTest() throws IOException {
    assertDecision(createConfigure(1), "ok");
  }

  @AfterEach
  void closeChain() {
    chain.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 30})
  void requestThatMovesMoneyIsNotExecutedAgainAtAnyAge(int closeCount) throws IOException {
    startCurrentRules();
    createMoneyRequests().forEach(request -> chain.decideRecord(request.withoutDate()));
    assertThat(chain.queryAccount(1)).containsExactly(1090L, 27L, 27L, 0L);

    closeDays(closeCount, 1);
    chain.reloadFromSnapshots();

    for (LoggedRecord request : createMoneyRequests()) {
      assertExecutedOn(1, request.withoutDate());
      assertExecutedOn(1, request.withClient("desk-a").withoutDate());
    }
    assertExecutedOn(1, createDeposit(-day, 1, "D", 100));
    assertThat(chain.queryAccount(1)).containsExactly(1090L, 27L, 27L, 0L);
  }

  @Test
  void conflictIsRecognizedAsLongAsAnExecutedRequest() throws IOException {
    startCurrentRules();
    exceedLimitOfAllTypes();
    assertDecision(createDeposit(day, 1, "FUNDS", 7).withoutDate(), "id_conflict");
    assertDecision(createOrder(day, 1, "FUNDS", 1, 5).withoutDate(), "id_conflict");
    closeDays(3, 1);
    assertExecutedOn(1, createOrder(day, 1, "FUNDS", 1, 5).withoutDate());

    closeDays(30, 1);
    chain.reloadFromSnapshots();

    assertExecutedOn(1, createDeposit(day, 1, "FUNDS", 7).withoutDate());
  }

  @Test
  void oldIdIsFreeForOtherValuesAndForADatedRequest() {
    startCurrentRules();
    assertDecision(createDeposit(day, 1, "D", 100), "ok");
    closeDays(5, 1);
    assertDecision(createDeposit(day, 1, "D", 7).withoutDate(), "ok");
    assertDecision(createDeposit(day, 2, "D", 100).withoutDate(), "ok");
    closeDays(5, 1);

    assertExecutedOn(1, createDeposit(day, 1, "D", 100).withoutDate());
    assertExecutedOn(6, createDeposit(day, 1, "D", 7).withoutDate());
    assertDecision(createDeposit(day, 1, "D", 100), "ok");
  }

  @Test
  void requestThatMissedTheCloseIsExecutedAtAnyAge() {
    startCurrentRules();
    closeDays(1, 0);
    assertDecision(createDeposit(1, 1, "D", 100).withoutDate(), "day_closed");
    closeDays(1, 0);

    assertDecision(createDeposit(day, 1, "D", 100).withoutDate(), "ok");
  }

  @Test
  void fullArchiveKeepsItsEntriesAndRejectsOnlyNewUndatedRequests() throws IOException {
    startCurrentRules();
    long datedCount = 2 * LIMITS.maxEntriesOfAllTypes();
    for (int i = 0; i < datedCount; i++) {
      assertDecision(createDeposit(day, 1, "DATED-" + i, 1), "ok");
    }
    long undatedCount = LIMITS.maxArchiveEntries() - datedCount - 1; // FUNDS has an entry too.
    for (int i = 0; i < undatedCount; i++) {
      assertDecision(createDeposit(day, 1, "D" + i, 1).withoutDate(), "ok");
    }
    assertDecision(createDeposit(day, 1, "NEW", 1).withoutDate(), "day_required");
    assertDecision(createDeposit(day, 1, "NEW", 1), "ok");
    assertDecision(createOrder(day, 1, "A", 1, 1).withoutDate(), "ok");
    closeDays(5, 1);
    chain.reloadFromSnapshots();

    for (int i = 0; i < undatedCount; i++) {
      assertExecutedOn(1, createDeposit(day, 1, "D" + i, 1).withoutDate());
    }
    for (int i = 0; i < datedCount; i++) {
      assertExecutedOn(1, createDeposit(day, 1, "DATED-" + i, 1).withoutDate());
    }
    assertDecision(createDeposit(day, 1, "NEW", 1).withoutDate(), "day_expired");
  }

  @Test
  void orderIsNotExecutedAgainAfterAnyNumberOfEmptyDays() throws IOException {
    startCurrentRules();
    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
    closeDays(2, 1);
    closeDays(30, 0);
    chain.reloadFromSnapshots();

    assertExecutedOn(1, createOrder(day, 1, "A", 1, 5).withoutDate());
    assertDecision(createOrder(day, 1, "A", 1, 6).withoutDate(), "ok");
  }

  @Test
  void largeDayIsKeptOverAWeekendAndThenDropped() {
    startCurrentRules();
    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
    closeDays(1, 2 * LARGE_DAY_ENTRIES);
    closeDays(2, 3);
    assertExecutedOn(1, createOrder(day, 1, "A", 1, 5).withoutDate());

    closeDays(1, 0);

    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
  }

  @Test
  void largeDayIsDroppedAtItsMaximumAge() {
    startCurrentRules();
    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
    closeDays(1, LARGE_DAY_ENTRIES);
    closeDays(RetentionLimits.MAX_LARGE_DAY_AGE - 1, 0);
    assertExecutedOn(1, createOrder(day, 1, "A", 1, 5).withoutDate());

    closeDays(1, 0);

    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
  }

  @Test
  void largeDayIsDroppedOnceLateRequestsHaveEnlargedThePreviousDay() {
    startCurrentRules();
    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
    closeDays(1, LARGE_DAY_ENTRIES);
    closeDays(1, 0);

    addRequests(day - 1, LARGE_DAY_ENTRIES);

    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
  }

  @Test
  void datedDepositOfALargeArchiveIsNotExecutedAgain() {
    startCurrentRules();
    exceedLimitOfAllTypes();
    assertDecision(createDeposit(day, 1, "D", 100), "ok");
    closeDays(4, 1);

    assertExecutedOn(1, createDeposit(day, 1, "D", 100).withoutDate());
  }

  @Test
  void undatedOrderIsNotExecutedAgainAtAnyAge() throws IOException {
    startCurrentRules();
    createTradingRequests().forEach(request -> assertDecision(request.withoutDate(), "ok"));
    closeDays(4, 1);
    assertDecision(createOrder(day, 1, "A", 1, 6).withoutDate(), "ok");
    closeDays(4, 5);
    chain.reloadFromSnapshots();

    createTradingRequests().forEach(request -> assertExecutedOn(1, request.withoutDate()));
    assertExecutedOn(5, createOrder(day, 1, "A", 1, 6).withoutDate());
  }

  @Test
  @ExpectedToFail(
      value = "A large archive takes only requests that move money",
      withExceptions = AssertionError.class)
  void undatedOrderBeyondTheLimitOfTheArchiveIsNotExecutedAgain() {
    startCurrentRules();
    exceedLimitOfAllTypes();
    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
    closeDays(4, 1);

    assertExecutedOn(1, createOrder(day, 1, "A", 1, 5).withoutDate());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 30})
  void ambiguousFillReleasesNothing(int closeCount) {
    startCurrentRules();
    assertDecision(createOrder(day, 1, "A", 10, 50), "ok");
    closeDays(closeCount, 1);
    assertDecision(createOrder(day, 1, "A", 10, 50), "ok");

    assertDecision(createFill(day, 1, "F", "A", 10, 50), "late_fill");

    assertThat(chain.queryOrder(day, 1, "A")).isEqualTo("open 10 0");
    assertDecision(createOrder(day, 1, "C", 10, 50), "insufficient_funds");
    assertDecision(createFill(day, 1, "F", "A", 10, 50).withOrderDay(day), "late_fill, duplicate");
    assertDecision(createFill(day, 1, "G", "A", 10, 50).withOrderDay(day), "ok");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void onlyAnOrderOfAClosedDayMakesAFillAmbiguous(int closeCount, boolean isUnarchived)
      throws IOException {
    startCurrentRules();
    if (isUnarchived) {
      exceedLimitOfAllTypes();
    }
    assertDecision(createOrder(day, 1, "A", 1, 5), "ok");
    assertDecision(createFill(day, 1, "B", "A", 1, 5), "ok");
    assertDecision(createDeposit(day, 1, "C", 1), "ok");
    closeDays(closeCount, 0);
    chain.reloadFromSnapshots();
    for (String id : new String[] {"A", "B", "C"}) {
      assertDecision(createOrder(day, 1, id, 1, 6), "ok");
    }

    assertDecision(createFill(day, 1, "FA", "A", 1, 6), "late_fill");
    assertDecision(createFill(day, 1, "FB", "B", 1, 6), "ok");
    assertDecision(createFill(day, 1, "FC", "C", 1, 6), "ok");
  }

  @Test
  @ExpectedToFail(
      value = "An entry of the first rules does not show its request's type",
      withExceptions = AssertionError.class)
  void depositFromBeforeAnUpgradeMakesNoFillAmbiguous() {
    fillOfAnOrderFromBeforeAnUpgradeReleasesNothing(1, "FUNDS", "ok");
  }

  @Test
  @ExpectedToFail(
      value = "The first rules left no trace of a conflict",
      withExceptions = AssertionError.class)
  void conflictFromBeforeAnUpgradeIsNotExecutedOnALaterDay() {
    fundAccount();
    assertDecision(createDeposit(day, 1, "FUNDS", 7).withoutDate(), "id_conflict");
    upgradeRules();
    closeDays(2, 0);

    assertExecutedOn(1, createDeposit(day, 1, "FUNDS", 7).withoutDate());
  }

  @Test
  @ExpectedToFail(
      value = "The archive keeps a conflict like an order",
      withExceptions = AssertionError.class)
  void conflictingOrderOfAClosedDayMakesNoFillAmbiguous() {
    startCurrentRules();
    assertDecision(createOrder(day, 1, "FUNDS", 1, 5).withoutDate(), "id_conflict");
    closeDays(30, 1);
    assertExecutedOn(1, createOrder(day, 1, "FUNDS", 1, 5).withoutDate());
    assertDecision(createOrder(day, 1, "FUNDS", 1, 5), "ok");

    assertDecision(createFill(day, 1, "F", "FUNDS", 1, 5), "ok");
  }

  @Test
  void fillReleasesNothingOnceAnUnarchivedDayIsDropped() throws IOException {
    startCurrentRules();
    closeDays(5, 1);
    exceedLimitOfAllTypes();
    assertDecision(createOrder(day, 1, "A", 10, 50), "ok");
    closeDays(3, 1);
    assertDecision(createOrder(day, 1, "B", 1, 1), "ok");
    assertDecision(createFill(day, 1, "E", "B", 1, 1), "ok");
    closeDays(1, 1);
    chain.reloadFromSnapshots();
    assertDecision(createOrder(day, 1, "A", 10, 50), "ok");

    assertDecision(createFill(day, 1, "F", "A", 10, 50), "late_fill");

    assertThat(chain.queryOrder(day, 1, "A")).isEqualTo("open 10 0");
    assertDecision(createFill(day, 1, "G", "A", 10, 50).withOrderDay(day), "ok");
  }

  @ParameterizedTest
  @CsvSource({
    "1, A-10, late_fill",
    "1, A-14, late_fill",
    "1, A-20, late_fill",
    "1, 9999999999, late_fill",
    "1, 8999999999, ok",
    "1, A-9, ok",
    "1, A-21, ok",
    "1, A-015, ok",
    "1, A-, ok",
    "1, B-15, ok",
    "1, 0b8f6c1e-52d7-4c3a-9e41-7d20a6f3b915, ok",
    "2, A-15, ok"
  })
  void forgottenDayMakesOnlyTheRangeOfItsOrderIdsAmbiguous(int account, String id, String expected)
      throws IOException {
    startCurrentRules();
    exceedLimitOfAllTypes();
    submitOrders(1, List.of("A-20", "A-10", "A-14", "9999999999"));
    closeDays(4, 1);
    // The previous day's IDs are known exactly, and widen no range yet.
    submitOrders(1, List.of("A-1", "A-30"));
    closeDays(1, 1);
    chain.reloadFromSnapshots();

    assertFillOfNewOrder(account, id, expected);
  }

  @Test
  @ExpectedToFail(
      value = "A range also covers the unused numbers between its ends",
      withExceptions = AssertionError.class)
  void fillOfAnUnusedNumberWithinAForgottenRangeReleasesItsOrder() throws IOException {
    forgottenDayMakesOnlyTheRangeOfItsOrderIdsAmbiguous(1, "A-15", "ok");
  }

  @Test
  void randomOrderIdsNeitherHideACounterNorMakeNewIdsAmbiguous() throws IOException {
    startCurrentRules();
    exceedLimitOfAllTypes();
    submitOrders(1, createRandomIds(0, SATURATING_ID_COUNT));
    List<String> counterIds = IntStream.range(0, 20).mapToObj(i -> "G" + (20 - i) + "-7").toList();
    submitOrders(1, counterIds);
    closeDays(5, 1);
    chain.reloadFromSnapshots();

    for (String id : counterIds) {
      assertFillOfNewOrder(1, id, "late_fill");
      assertFillOfNewOrder(1, id + "0", "ok");
    }
    createRandomIds(SATURATING_ID_COUNT, 20).forEach(id -> assertFillOfNewOrder(1, id, "ok"));
  }

  @Test
  @ExpectedToFail(
      value = "No bounded summary tells all random IDs of the forgotten days from new ones",
      withExceptions = AssertionError.class)
  void fillOfAReusedRandomOrderIdOfAForgottenDayReleasesNothing() throws IOException {
    startCurrentRules();
    exceedLimitOfAllTypes();
    List<String> ids = createRandomIds(0, SATURATING_ID_COUNT);
    submitOrders(1, ids);
    closeDays(5, 1);

    ids.reversed().stream().limit(20).forEach(id -> assertFillOfNewOrder(1, id, "late_fill"));
  }

  @Test
  @ExpectedToFail(
      value = "The first rules left no trace of the days that they dropped",
      withExceptions = AssertionError.class)
  void fillOfAReusedOrderIdOfADayThatWasDroppedBeforeAnUpgradeReleasesNothing() {
    fillOfAnOrderFromBeforeAnUpgradeReleasesNothing(2, "A", "late_fill");
  }

  @ParameterizedTest
  @CsvSource({"1, A, late_fill", "1, B, ok", "2, B, ok", "30, B, ok"})
  void fillOfAnOrderFromBeforeAnUpgradeReleasesNothing(int closeCount, String id, String expected) {
    fundAccount();
    assertDecision(createOrder(day, 1, "A", 10, 50), "ok");
    closeDays(closeCount, 1);
    upgradeRules();
    closeDays(5, 1);
    assertDecision(createOrder(day, 1, id, 10, 50), "ok");

    assertDecision(createFill(day, 1, "F", id, 10, 50), expected);
  }

  @Test
  void fillOfAnOrderThatWasSentAgainAfterMissingTheCloseIsNotAmbiguous() {
    startCurrentRules();
    closeDays(1, 0);
    assertDecision(createOrder(1, 1, "A", 10, 50).withoutDate(), "day_closed");
    assertDecision(createOrder(2, 1, "A", 10, 50).withoutDate(), "ok");

    assertDecision(createFill(2, 1, "F", "A", 10, 50), "ok");
  }

  @Test
  void logOfTheFirstRulesReplaysToItsDecisions() {
    fundAccount();
    assertDecision(createSessionOpened(RulesVersion.FIRST), "ok");
    assertDecision(createOrder(day, 1, "A", 1, 5), "ok");
    closeDays(1, 0);
    assertDecision(createOrder(1, 1, "A", 1, 6).withoutDate(), "day_closed");
    assertDecision(createOrder(day, 1, "A", 1, 6), "ok");
    assertDecision(createFill(day, 1, "F", "A", 1, 6), "ok");
    closeDays(1, 0);
    assertDecision(createDeposit(1, 1, "NEW", 1).withoutDate(), "day_expired");
    assertDecision(createDeposit(day, 1, "FUNDS", 1000).withoutDate(), "ok");
  }

  @Test
  void scheduledCloseBeforeTheFirstSessionOfAnUpgradeDropsNoDay() {
    fundAccount();
    closeDays(1, 0);
    assertDecision(LoggedRecord.createDayPlanned(), "ok");
    closeDays(1, 0);
    upgradeRules();

    assertExecutedOn(1, createDeposit(day, 1, "FUNDS", 1000).withoutDate());
  }

  @Test
  void bothDaysFromBeforeAnUpgradeBecomeEarlierDays() {
    fundAccount();
    closeDays(1, 0);
    assertDecision(createDeposit(day, 1, "D", 100).withoutDate(), "ok");
    upgradeRules();
    closeDays(2, 0);

    assertExecutedOn(1, createDeposit(day, 1, "FUNDS", 1000).withoutDate());
    assertExecutedOn(2, createDeposit(day, 1, "D", 100).withoutDate());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2 * LARGE_DAY_ENTRIES})
  void depositFromBeforeAnUpgradeIsNotExecutedAgainAtAnyAge(int depositsPerDay) throws IOException {
    for (int i = 0; i < 2 * depositsPerDay; i++) {
      closeDays(i == depositsPerDay ? 1 : 0, 0);
      assertDecision(createDeposit(day, 1, "D" + i, 1), "ok");
    }
    upgradeRules();

    for (int round = 0; round < 2; round++) {
      closeDays(5, 1);
      for (int i = 0; i < 2 * depositsPerDay; i++) {
        assertExecutedOn(1 + i / depositsPerDay, createDeposit(day, 1, "D" + i, 1).withoutDate());
      }
      chain.reloadFromSnapshots();
    }
    assertDecision(createDeposit(day, 1, "NEW", 1).withoutDate(), "ok");
  }

  @Test
  @ExpectedToFail(
      value = "The first rules left no trace of the days that they dropped",
      withExceptions = AssertionError.class)
  void depositOfADayThatWasDroppedBeforeAnUpgradeIsNotExecutedAgain() {
    fundAccount();
    closeDays(2, 1);
    upgradeRules();

    assertExecutedOn(1, createDeposit(day, 1, "FUNDS", 1000).withoutDate());
  }

  @Test
  void cancelsOfOneDayNeedABoundedNumberOfDescriptors() throws IOException {
    int descriptorLimit = 128;
    StageHost orderStage = chain.getStage(Role.ORDER);
    orderStage.getDisk().setMaxOpenFiles(descriptorLimit);
    startCurrentRules();
    addRequests(day, descriptorLimit << SETTINGS.runBits());
    assertThat(orderStage.getDisk().getOpenFileCount()).isLessThan(descriptorLimit);
    chain.reloadFromSnapshots();

    for (int i = 0; i < fillerCount; i++) {
      assertDecision(createCancel(day, 3, "FILLER-" + i, "NONE"), "unknown_order, duplicate");
    }
    assertThat(orderStage.getSnapshotFileCount()).isGreaterThan(descriptorLimit);
    assertThat(orderStage.getDisk().getOpenFileCount()).isLessThan(descriptorLimit);
  }

  @Test
  void newUndatedDepositIsExecutedAfterAnUpgradeOnAnyDay() {
    fundAccount();
    closeDays(2, 1);
    upgradeRules();

    assertDecision(createDeposit(day, 1, "NEW", 1000).withoutDate(), "ok");
  }

  /** So no rule can tell the retry of one of these deposits from a new one. */
  @Test
  void firstRulesLeaveTheSameStateWhateverIdsADroppedDayHad() throws IOException {
    Set<List<Long>> stateHashes = new HashSet<>();
    for (String id : List.of("A", "B")) {
      try (StageChain oldChain = new StageChain(SETTINGS)) {
        oldChain.applyRecords(
            List.of(
                createConfigure(1),
                createDeposit(1, 1, id, 100),
                createEndOfDay(1),
                createEndOfDay(2)));
        stateHashes.add(
            Role.STAGES.stream().map(role -> oldChain.getStage(role).getStateHash()).toList());
      }
    }

    assertThat(stateHashes).hasSize(1);
  }

  /** A run of this archive has 4,096 entries, and one of its blocks holds at most 1,024. */
  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "FILL"})
  void archivesManyRequestsThatNameTheirOwnId(RecordType type) throws IOException {
    try (StageChain largeChain = new StageChain(new StorageSettings(15, 12, 1 << 20))) {
      largeChain.decideRecord(createConfigure(1));
      largeChain.decideRecord(createSessionOpened(RulesVersion.CURRENT));
      for (int i = 0; i < 5000; i++) {
        String id = "R" + i;
        boolean isCancel = type == RecordType.CANCEL;
        assertThat(
                largeChain.decideRecord(
                    isCancel ? createCancel(1, 1, id, id) : createFill(1, 1, id, id, 1, 1)))
            .isEqualTo(isCancel ? "unknown_order" : "late_fill");
      }
      largeChain.reloadFromSnapshots();
    }
  }

  private List<LoggedRecord> createMoneyRequests() {
    return List.of(
        createDeposit(day, 1, "D", 100),
        createDeposit(day, 1, "W", 10).withType(RecordType.WITHDRAWAL),
        createFill(day, 1, "F", "A", 2, 10),
        createFill(day, 1, "G", "A", 1, 10).withOrderDay(1),
        createDeposit(day, 1, "S", 3).withType(RecordType.SETTLEMENT));
  }

  private List<LoggedRecord> createTradingRequests() {
    return List.of(
        createOrder(day, 1, "A", 1, 5),
        createCancel(day, 1, "C", "A"),
        LoggedRecord.createDecisionQuery(day, 1, "M").withType(RecordType.MASS_CANCEL));
  }

  private static List<String> createRandomIds(int firstIndex, int count) {
    return IntStream.range(firstIndex, firstIndex + count)
        .mapToObj(index -> UUID.nameUUIDFromBytes(Integer.toString(index).getBytes(US_ASCII)))
        .map(UUID::toString)
        .toList();
  }

  private void submitOrders(int account, List<String> ids) throws IOException {
    List<LoggedRecord> orders =
        ids.stream().map(id -> createOrder(day, account, id, 1, 1)).toList();
    for (List<LoggedRecord> batch : orders.stream().gather(Gatherers.windowFixed(50)).toList()) {
      chain.applyRecords(batch);
    }
  }

  private void assertFillOfNewOrder(int account, String id, String expected) {
    assertDecision(createDeposit(day, account, "D" + id, 2), "ok");
    assertDecision(createOrder(day, account, id, 1, 1), "ok");
    assertDecision(createFill(day, account, "F" + id, id, 1, 1), expected);
    assertDecision(
        createCancel(day, account, "C" + id, id), expected.equals("ok") ? "unknown_order" : "ok");
  }

  private void exceedLimitOfAllTypes() {
    for (int i = 0; i < LIMITS.maxEntriesOfAllTypes(); i++) {
      assertDecision(createDeposit(day, 3, "FILLER-" + fillerCount++, 1), "ok");
    }
  }

  private void startCurrentRules() {
    upgradeRules();
    fundAccount();
  }

  private void fundAccount() {
    assertDecision(createDeposit(1, 1, "FUNDS", 1000), "ok");
  }

  private void upgradeRules() {
    assertDecision(createSessionOpened(RulesVersion.CURRENT), "ok");
  }

  /** Gives each day {@code requestCount} further requests, which change nothing. */
  private void closeDays(int dayCount, int requestCount) {
    for (int i = 0; i < dayCount; i++) {
      addRequests(day, requestCount);
      assertDecision(createEndOfDay(day++), "ok");
    }
  }

  private void addRequests(int requestDay, int requestCount) {
    for (int i = 0; i < requestCount; i++) {
      chain.decideRecord(createCancel(requestDay, 3, "FILLER-" + fillerCount++, "NONE"));
    }
  }

  private void assertExecutedOn(int expectedDay, LoggedRecord retry) {
    assertDecision(retry, "day_expired");
    assertThat(chain.getDecisionDay()).isEqualTo(expectedDay);
  }

  private void assertDecision(LoggedRecord record, String expected) {
    assertThat(chain.decideRecord(record)).isEqualTo(expected);
  }
}

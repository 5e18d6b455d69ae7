package dev.orderpipe.stages.order;

import static dev.orderpipe.stages.LoggedRecord.createCancel;
import static dev.orderpipe.stages.LoggedRecord.createConfigure;
import static dev.orderpipe.stages.LoggedRecord.createDeposit;
import static dev.orderpipe.stages.LoggedRecord.createEndOfDay;
import static dev.orderpipe.stages.LoggedRecord.createFill;
import static dev.orderpipe.stages.LoggedRecord.createOrder;
import static dev.orderpipe.stages.LoggedRecord.createSessionOpened;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RulesVersion;
import dev.orderpipe.stages.LoggedRecord;
import dev.orderpipe.stages.StageChain;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.index.RequestIndex;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries after two or more closes, and fills of an order ID that several days have. */
class EarlierRequestsTest {
  private static final StorageSettings SETTINGS = new StorageSettings(4, 4, 0);
  private static final int LARGE_DAY_ENTRIES = 160;
  private static final RetentionLimits LIMITS = new RetentionLimits(LARGE_DAY_ENTRIES, 20, 300);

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
    assertDecision(createDeposit(1, 1, "FUNDS", 1000), "ok");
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
    for (int i = 0; i < 2 * LIMITS.maxDatedArchiveEntries(); i++) {
      assertDecision(createDeposit(day, 1, "DATED-" + i, 1), "ok");
    }
    long undatedCount = LIMITS.maxArchiveEntries() - LIMITS.maxDatedArchiveEntries();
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
  @ExpectedToFail(
      value = "Only requests that move money are kept beyond three closed days with requests",
      withExceptions = AssertionError.class)
  void undatedOrderIsNotExecutedAgainAtAnyAge() {
    startCurrentRules();
    assertDecision(createOrder(day, 1, "A", 1, 5).withoutDate(), "ok");
    closeDays(4, 1);

    assertExecutedOn(1, createOrder(day, 1, "A", 1, 5).withoutDate());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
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
  void bothDaysFromBeforeAnUpgradeBecomeEarlierDays() {
    closeDays(1, 0);
    assertDecision(createDeposit(day, 1, "D", 100).withoutDate(), "ok");
    startCurrentRules();
    closeDays(2, 0);

    assertExecutedOn(1, createDeposit(day, 1, "FUNDS", 1000).withoutDate());
    assertExecutedOn(2, createDeposit(day, 1, "D", 100).withoutDate());
  }

  @Test
  @ExpectedToFail(
      value = "The first rules archived nothing, and their index entries have no request type",
      withExceptions = AssertionError.class)
  void depositFromBeforeAnUpgradeIsNotExecutedAgainAtAnyAge() {
    startCurrentRules();
    closeDays(4, 1);

    assertExecutedOn(1, createDeposit(day, 1, "FUNDS", 1000).withoutDate());
  }

  private List<LoggedRecord> createMoneyRequests() {
    return List.of(
        createDeposit(day, 1, "D", 100),
        createDeposit(day, 1, "W", 10).withType(RecordType.WITHDRAWAL),
        createFill(day, 1, "F", "A", 2, 10),
        createFill(day, 1, "G", "A", 1, 10).withOrderDay(1),
        createDeposit(day, 1, "S", 3).withType(RecordType.SETTLEMENT));
  }

  private void startCurrentRules() {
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

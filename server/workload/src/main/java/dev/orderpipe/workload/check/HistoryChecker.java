package dev.orderpipe.workload.check;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.history.AnswerCounts;
import dev.orderpipe.workload.history.History;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;

/**
 * Verifies every answer of a {@link History} while it is written, and throws {@link
 * PromiseViolationException} at the first wrong one. Nobody else may change the workload's accounts
 * meanwhile. Single-threaded.
 *
 * <p>Call {@link #setInitialState} for each account, {@link #collectAnswers} and {@link
 * #checkCollectedAnswers} until {@link History#isComplete}, then a {@link FinalStateAudit} and
 * {@link #checkRefusal}, and {@link #finishCheck}.
 */
public final class HistoryChecker {
  /** Receives each answer once, in the order of the request numbers. */
  public interface AnswerListener {
    void onAnswer(long number, Answer answer);
  }

  private static final int MAX_ANSWERS_PER_CALL = 1024;
  private static final int MAX_INITIAL_SORTER_CAPACITY = 1 << 20;

  private final History history;
  private final GeneratedRequest request;
  private final Answer answer = new Answer();
  private final AnswerCounts counts = new AnswerCounts();
  private final LongConsumer sortedDecisionChecker = this::checkSortedDecision;
  private final SequenceSorter[] sorters;
  private final ModelChecker model;
  private final RetryChecker retries;
  private final GatewayOrderChecker gatewayOrder;
  private final RefusalSample refusals;

  /**
   * Pairs of a count of collected answers and the history's reserved count just afterwards. They
   * let a later check compare answers with real time. The history's window bounds their count.
   */
  private final LongArrayQueue observations = new LongArrayQueue(-1);

  private long collectedCount;
  private long nextNumber;
  private long reservedCountAtBarrier;
  private long nextNumberAtBarrier;
  private int lastExpiredDay;
  private int finalTradingDay;

  public HistoryChecker(Workload workload, ClusterRules rules, History history) {
    this.history = history;
    long requestCount = history.getRequestCount();
    request = new GeneratedRequest(workload);
    sorters = new SequenceSorter[rules.partitionCount()];
    int sorterCapacity = (int) Math.min(requestCount, MAX_INITIAL_SORTER_CAPACITY) / sorters.length;
    Arrays.setAll(sorters, _ -> new SequenceSorter(Math.max(1, sorterCapacity)));
    model = new ModelChecker(workload, rules);
    retries = new RetryChecker(workload.getRepeatableCount(requestCount));
    gatewayOrder = new GatewayOrderChecker(workload.getGateways(), sorters.length);
    refusals = new RefusalSample(workload.getSeed(), requestCount);
  }

  /** Takes the answer, given at {@code sequence} on {@code tradingDay}, to an account query. */
  public void setInitialState(int account, long sequence, int tradingDay, AccountSnapshot state) {
    sorters[Partitions.getPartition(account, sorters.length)].startAfter(sequence);
    model.setInitialState(account, tradingDay, state);
  }

  /** Takes the open orders that the memory of the risk replicas of {@code partition} holds. */
  public void setMemoryLimit(int partition, long maxOpenOrders) {
    model.setMemoryLimit(partition, maxOpenOrders);
  }

  /** Takes a limit of open orders that the log of {@code partition} had during the run. */
  public void observeOpenOrderLimit(int partition, long limit) {
    model.observeOpenOrderLimit(partition, limit);
  }

  /** Passes a bounded number of new answers to {@code listener}, and returns that number. */
  public int collectAnswers(AnswerListener listener) {
    int count = 0;
    for (; count < MAX_ANSWERS_PER_CALL && history.hasAnswer(collectedCount); count++) {
      history.readAnswer(collectedCount, answer);
      listener.onAnswer(collectedCount++, answer);
    }
    if (count > 0) {
      observations.addLong(collectedCount);
      observations.addLong(history.getReservedCount());
    }
    return count;
  }

  public boolean hasCollectedAllAnswers() {
    return collectedCount == history.getRequestCount();
  }

  /** Checks the answers collected so far, and releases them in the history. */
  public void checkCollectedAnswers() {
    while (!observations.isEmpty()) {
      for (long answerCount = observations.removeLong(); nextNumber < answerCount; nextNumber++) {
        loadRequest(nextNumber);
        checkAnswer();
      }
      long reservedCount = observations.removeLong();
      while (nextNumber >= reservedCountAtBarrier && history.getReleasedCount() < nextNumber) {
        passBarrier(reservedCount);
      }
    }
  }

  /** Takes the answer to an account query after the history, given between the two trading days. */
  void checkFinalState(int account, int earliestDay, int latestDay, AccountSnapshot state) {
    finalTradingDay = Math.max(finalTradingDay, latestDay);
    model.checkFinalState(account, earliestDay, latestDay, state);
  }

  /** Returns whether {@code account} has open orders, unless a day has closed after the history. */
  boolean expectsOpenOrders(int account) {
    return model.hasOpenOrders(account);
  }

  public RefusalSample getRefusalSample() {
    return refusals;
  }

  /** Takes the answer to a decision query, after the history, for a request that was refused. */
  public void checkRefusal(long number, Reason recordedReason) {
    boolean isRecorded = recordedReason != Reason.NOT_FOUND && recordedReason != Reason.DAY_EXPIRED;
    if (isRecorded && !retries.mayBeApplied(request.moveTo(number))) {
      throw new PromiseViolationException(
          Kind.REFUSED_BUT_APPLIED, request + " was refused, but is recorded as " + recordedReason);
    }
  }

  public CheckSummary finishCheck() {
    Invariants.check(history.isComplete(), "every request has an answer");
    retries.checkEveryDuplicateHasOriginal();
    retries.checkEveryExpiryHasOriginal(request);
    if (lastExpiredDay > 0 && lastExpiredDay >= finalTradingDay - 1) {
      throw new PromiseViolationException(
          Kind.INCONSISTENT_RETRY,
          "trading day " + lastExpiredDay + " had expired by day " + finalTradingDay);
    }
    if (counts.getDecidedCount() == 0) {
      throw new PromiseViolationException(Kind.EMPTY_HISTORY, "no request was decided");
    }
    return new CheckSummary(counts, model.getUncheckedCount());
  }

  private void checkAnswer() {
    counts.countAnswer(answer);
    if (answer.isResubmitted()) {
      retries.recordUnknownAttempt(request, answer.getTradingDay());
      // A retry with an assumed day can get the next day's decision, although the assumed day has
      // recorded the earlier attempt as DAY_CLOSED.
      if (request.isUndated() && answer.isDuplicate() && answer.isOfNextDay()) {
        retries.recordPossibleDayClosed(request, answer.getTradingDay() - 1);
      }
    }
    if (answer.getReason().hasSequence()) {
      addDecision();
    } else if (answer.getReason().outcome() == Outcome.REFUSED) {
      refusals.addRefusal(nextNumber, answer.getTradingDay());
    } else {
      addExpiry();
    }
  }

  private void addDecision() {
    long account = request.getAccount();
    int partition = Partitions.getPartition(account, sorters.length);
    model.prefetchAccount(account);
    gatewayOrder.checkDecision(partition, request, answer);
    if (answer.getReason() == Reason.ID_CONFLICT
        || answer.getReason() == Reason.AMBIGUOUS_DAY
        || retries.recordDecision(request, answer)) {
      sorters[partition].addDecision(nextNumber, answer.getSequence());
    }
  }

  /** This attempt changed nothing, but an earlier one of the same request may have. */
  private void addExpiry() {
    Invariants.check(answer.getReason() == Reason.DAY_EXPIRED, "other unknowns are resubmitted");
    lastExpiredDay = Math.max(lastExpiredDay, answer.getTradingDay());
    retries.recordExpiry(request, answer);
    if (answer.isResubmitted() && !retries.hasDecision(request, answer.getTradingDay())) {
      model.markIndeterminate(request.getAccount());
    }
  }

  private void passBarrier(long reservedCount) {
    reservedCountAtBarrier = reservedCount;
    for (SequenceSorter sorter : sorters) {
      sorter.drainToBarrier(sortedDecisionChecker);
    }
    history.releaseNumbers(nextNumberAtBarrier);
    nextNumberAtBarrier = nextNumber;
  }

  private void checkSortedDecision(long number) {
    loadRequest(number);
    retries.checkEarlierUses(request, answer);
    if (answer.getReason() != Reason.ID_CONFLICT) {
      model.checkDecision(request, answer);
    }
  }

  private void loadRequest(long number) {
    request.moveTo(number);
    history.readAnswer(number, answer);
  }
}

package dev.orderpipe.workload.check;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.history.AnswerCounts;
import dev.orderpipe.workload.history.History;
import dev.orderpipe.workload.model.AccountSnapshot;
import dev.orderpipe.workload.model.BrokerModel;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;

/**
 * Verifies every answer of a {@link History} while it is written, and throws {@link
 * PromiseViolationException} at the first wrong one. Nobody else may change the workload's accounts
 * meanwhile. Single-threaded.
 *
 * <p>Call {@link #setInitialState} for each account, {@link #collectAnswers} and {@link
 * #checkCollectedAnswers} until {@link History#isComplete}, then a {@link #createFinalAudit final
 * audit} and {@link #checkRefusal}, and {@link #finishCheck}.
 */
public final class HistoryChecker {
  /** Receives each answer once, in the order of the request numbers. */
  public interface AnswerListener {
    void onAnswer(long number, Answer answer);
  }

  private static final int MAX_ANSWERS_PER_CALL = 1024;
  private static final int MAX_INITIAL_SORTER_CAPACITY = 1 << 20;

  private final History history;
  private final RequestDays days;
  private final List<ControlLog> controls;
  private final DecisionLookup lostDecisions;

  private final UnservedDayChecker[] unservedDays;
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

  private boolean usesExecutors;
  private boolean usesModel = true;
  private long collectedCount;
  private long nextNumber;
  private long reservedCountAtBarrier;
  private long nextNumberAtBarrier;
  private long lastReservedCount;

  /** {@code controls} has one log per partition. */
  public HistoryChecker(
      Workload workload,
      RequestDays days,
      History history,
      ClusterRules rules,
      List<ControlLog> controls,
      DecisionLookup lostDecisions) {
    this.days = days;
    this.controls = controls;
    unservedDays =
        controls.stream().map(UnservedDayChecker::new).toArray(UnservedDayChecker[]::new);
    this.lostDecisions = lostDecisions;
    this.history = history;
    long requestCount = history.getRequestCount();
    request = new GeneratedRequest(workload);
    sorters = new SequenceSorter[rules.partitionCount()];
    int sorterCapacity = (int) Math.min(requestCount, MAX_INITIAL_SORTER_CAPACITY) / sorters.length;
    Arrays.setAll(sorters, _ -> new SequenceSorter(Math.max(1, sorterCapacity)));
    model = new ModelChecker(workload, days, rules, controls);
    retries = new RetryChecker(workload.getRepeatableCount(requestCount));
    gatewayOrder = new GatewayOrderChecker(workload.getGateways(), sorters.length);
    refusals = new RefusalSample(workload.getSeed(), requestCount);
  }

  /** Takes the answer, given at {@code sequence}, to an account query. */
  public void setInitialState(int account, long sequence, AccountSnapshot state) {
    sorters[model.getPartitionIndex(account)].startAfter(sequence);
    model.setInitialState(account, sequence, state);
  }

  /** Returns the model of {@code partition}, to which the caller applies a setup before the run. */
  public BrokerModel getRules(int partition) {
    return model.getRules(partition);
  }

  /** Moves the requests' values and the model to two executors, each with a single thread. */
  public void useExecutors(Executor forValues, Executor forModel) {
    usesExecutors = true;
    model.useExecutors(forValues, forModel);
  }

  /** For a caller that changes controls during the run, and checks every decision in the log. */
  public void disableModel() {
    usesModel = false;
  }

  public boolean usesModel() {
    return usesModel;
  }

  /** Takes the open orders that the memory of the risk replicas of {@code partition} holds. */
  public void setMemoryLimit(int partition, long maxOpenOrders) {
    model.getLimits(partition).setMemoryLimit(maxOpenOrders);
  }

  /** Takes a limit of open orders that the log of {@code partition} had during the run. */
  public void observeOpenOrderLimit(int partition, long limit) {
    model.getLimits(partition).observeOpenOrderLimit(limit);
  }

  /** Takes a limit of undated IDs that the log of {@code partition} had during the run. */
  public void observeUndatedIdLimit(int partition, long limit) {
    model.getLimits(partition).observeUndatedIdLimit(limit);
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

  /**
   * Checks the collected answers as far as the control logs are known, and releases them in the
   * history.
   */
  public void checkCollectedAnswers() {
    while (passDueBarriers() && !observations.isEmpty()) {
      long answerCount = observations.removeLong();
      lastReservedCount = observations.removeLong();
      for (; nextNumber < answerCount; nextNumber++) {
        request.moveTo(nextNumber);
        history.readAnswer(nextNumber, answer);
        checkAnswer();
      }
    }
    if (!usesExecutors || history.isComplete()) {
      model.awaitDecisions();
    }
  }

  public FinalStateAudit createFinalAudit() {
    return new FinalStateAudit(model, controls);
  }

  public RefusalSample getRefusalSample() {
    return refusals;
  }

  /** Takes the answer to a decision query, after the history, for a request that was refused. */
  public void checkRefusal(long number, Reason recordedReason) {
    boolean isRecorded = recordedReason != Reason.NOT_FOUND && recordedReason.hasSequence();
    if (isRecorded && !retries.hasDecision(request.moveTo(number))) {
      throw new PromiseViolationException(
          Kind.REFUSED_BUT_APPLIED, request + " was refused, but is recorded as " + recordedReason);
    }
  }

  public CheckSummary finishCheck() {
    Invariants.check(history.isComplete(), "every request has an answer");
    retries.checkEveryDuplicateHasOriginal();
    Arrays.stream(unservedDays).forEach(UnservedDayChecker::checkAnswers);
    if (counts.getDecidedCount() == 0) {
      throw new PromiseViolationException(Kind.EMPTY_HISTORY, "no request was decided");
    }
    return new CheckSummary(counts, model.getUncheckedCount());
  }

  private void checkAnswer() {
    if (answer.isResubmitted()) {
      retries.recordUnknownAttempt(request);
    }
    if (answer.getReason().outcome() == Outcome.UNKNOWN) {
      addUnservedAnswer();
    }
    counts.countAnswer(answer);
    if (answer.getReason().hasSequence()) {
      addDecision();
    } else if (answer.getReason().outcome() == Outcome.REFUSED
        && request.getType().hasRequestId()) {
      refusals.addRefusal(nextNumber);
    }
  }

  private void addDecision() {
    int partition = getPartition();
    gatewayOrder.checkDecision(partition, request, answer);
    if (!answer.isDuplicate()) {
      unservedDays[partition].addDecision(nextNumber, answer.getSequence());
    }
    if (!answer.isRecorded() || retries.recordDecision(request, answer)) {
      sorters[partition].addDecision(nextNumber, answer.getSequence());
    }
  }

  /** This attempt changed nothing. If an earlier one did, its decision becomes the answer. */
  private void addUnservedAnswer() {
    Invariants.check(answer.getReason().isFromCluster(), "other unknowns are resubmitted");
    if (request.isUndated()) {
      throw RetryChecker.createViolation(request, answer, "it is undated");
    }
    int day = days.getTradingDay(request);
    int partition = getPartition();
    unservedDays[partition].addAnswer(
        new UnservedDayChecker.UnservedAnswer(
            nextNumber,
            answer.getReason(),
            day,
            sorters[partition].getDrainedSequence(),
            lastReservedCount));
    if (answer.getReason() == Reason.DAY_EXPIRED
        && answer.isResubmitted()
        && !retries.hasDecision(request)) {
      Answer decision = lostDecisions.findDecision(request, day);
      if (decision != null) {
        history.recordAnswer(nextNumber, decision);
        history.readAnswer(nextNumber, answer);
      }
    }
  }

  /** Returns false if a barrier waits for a control log. */
  private boolean passDueBarriers() {
    while (nextNumber >= reservedCountAtBarrier && history.getReleasedCount() < nextNumber) {
      for (int partition = 0; partition < sorters.length; partition++) {
        if (controls.get(partition).getKnownSequence() < sorters[partition].getBarrierSequence()) {
          return false;
        }
      }
      reservedCountAtBarrier = lastReservedCount;
      for (SequenceSorter sorter : sorters) {
        sorter.drainToBarrier(sortedDecisionChecker);
      }
      history.releaseNumbers(nextNumberAtBarrier);
      nextNumberAtBarrier = nextNumber;
    }
    return true;
  }

  private void checkSortedDecision(long number) {
    history.readAnswer(number, answer);
    if (!answer.isRecorded()) {
      retries.checkUnrecordedRejection(request.moveTo(number), answer);
    }
    if (answer.getReason() != Reason.ID_CONFLICT && usesModel) {
      model.checkDecision(number, answer);
    }
  }

  private int getPartition() {
    return sorters.length == 1 ? 0 : Partitions.getPartition(request.getAccount(), sorters.length);
  }
}

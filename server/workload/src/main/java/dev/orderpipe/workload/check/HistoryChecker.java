package dev.orderpipe.workload.check;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.check.PromiseViolationException.Kind;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.Workload;
import dev.orderpipe.workload.history.Answer;
import dev.orderpipe.workload.history.AnswerCounts;
import dev.orderpipe.workload.history.History;
import dev.orderpipe.workload.model.AccountSnapshot;
import dev.orderpipe.workload.model.BrokerModel;
import java.util.ArrayList;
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

  private final List<UnservedDayChecker> unservedDays = new ArrayList<>();
  private final GeneratedRequest request;
  private final Answer answer = new Answer();
  private final AnswerCounts counts = new AnswerCounts();
  private final LongConsumer sortedDecisionChecker = this::checkSortedDecision;
  private final List<SequenceSorter> sorters = new ArrayList<>();
  private final int sorterCapacity;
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
  private int drainedPartition;
  private long collectedCount;
  private long nextNumber;
  private long reservedCountAtBarrier;
  private long nextNumberAtBarrier;
  private long lastReservedCount;

  /** {@code controls} has one log per partition, and grows before each {@link #updateMap}. */
  public HistoryChecker(
      Workload workload,
      RequestDays days,
      History history,
      ClusterRules rules,
      List<ControlLog> controls,
      DecisionLookup lostDecisions) {
    this.days = days;
    this.controls = controls;

    this.lostDecisions = lostDecisions;
    this.history = history;
    long requestCount = history.getRequestCount();
    request = new GeneratedRequest(workload);
    sorterCapacity =
        (int) Math.min(requestCount, MAX_INITIAL_SORTER_CAPACITY) / rules.partitionCount();
    model = new ModelChecker(workload, days, rules, controls);
    retries = new RetryChecker(workload.getRepeatableCount(requestCount));
    gatewayOrder = new GatewayOrderChecker(workload.getGateways());
    refusals = new RefusalSample(workload.getSeed(), requestCount);
    while (sorters.size() < rules.partitionCount()) {
      addPartition();
    }
  }

  /** Adds the splits of {@code map}. Each must be known before a later answer is checked. */
  public void updateMap(PartitionMap map) {
    for (int version = model.getMap().getVersion(); version < map.getVersion(); version++) {
      Split split = map.getSplits().get(version);
      model.addSplit(split, controls.get(split.child()));
      addPartition();
      sorters.getLast().startAfter(split.forkSequence());
    }
  }

  /** Takes the answer, given at {@code sequence}, to an account query. */
  public void setInitialState(int account, long sequence, AccountSnapshot state) {
    sorters.get(model.getPartitionIndex(account, sequence)).startAfter(sequence);
    model.setInitialState(account, sequence, state);
  }

  /** Returns the models of all partitions, to which the caller applies a setup before the run. */
  public List<BrokerModel> listRules() {
    return model.listRules();
  }

  /** Returns the one of {@link #listRules} that owns {@code account}. */
  public BrokerModel getRules(long account) {
    return model.getRules(account);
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
    unservedDays.forEach(UnservedDayChecker::checkAnswers);
    if (counts.getDecidedCount() == 0) {
      throw new PromiseViolationException(Kind.EMPTY_HISTORY, "no request was decided");
    }
    return new CheckSummary(counts, model.getUncheckedCount());
  }

  private void addPartition() {
    unservedDays.add(new UnservedDayChecker(controls.get(sorters.size())));
    sorters.add(new SequenceSorter(Math.max(1, sorterCapacity)));
    gatewayOrder.addPartition();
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
      unservedDays.get(partition).addDecision(nextNumber, answer.getSequence());
    }
    if (!answer.isRecorded() || retries.recordDecision(request, answer)) {
      sorters.get(partition).addDecision(nextNumber, answer.getSequence());
      extendAncestors(partition);
    }
  }

  /**
   * A child's decision follows all of its parent's through the fork, so those are checked first.
   */
  private void extendAncestors(int partition) {
    PartitionMap map = model.getMap();
    for (int child = partition; child >= map.getInitialCount(); ) {
      Split split = map.getSplits().get(child - map.getInitialCount());
      sorters.get(split.parent()).extendTo(split.forkSequence());
      child = split.parent();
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
    unservedDays
        .get(partition)
        .addAnswer(
            new UnservedDayChecker.UnservedAnswer(
                nextNumber,
                answer.getReason(),
                day,
                sorters.get(partition).getDrainedSequence(),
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
      for (int partition = 0; partition < sorters.size(); partition++) {
        if (controls.get(partition).getKnownSequence()
            < sorters.get(partition).getBarrierSequence()) {
          return false;
        }
      }
      reservedCountAtBarrier = lastReservedCount;
      for (drainedPartition = 0; drainedPartition < sorters.size(); drainedPartition++) {
        sorters.get(drainedPartition).drainToBarrier(sortedDecisionChecker);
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
      model.checkDecision(drainedPartition, number, answer);
    }
  }

  /** Returns the partition that gave the answer, which must have owned the account then. */
  private int getPartition() {
    int reported = answer.getPartition();
    boolean isReported = reported != Answer.UNKNOWN_PARTITION;
    boolean hasSequence = answer.getReason().hasSequence();
    if (isReported && (!hasSequence || request.getType() == RecordType.REFERENCE_PRICE)) {
      return reported;
    }
    PartitionMap map = model.getMap();
    int owner = map.getPartition(request.getAccount());
    int expected = hasSequence ? map.getLoggingPartition(owner, answer.getSequence()) : owner;
    if (isReported && reported != expected) {
      throw new PromiseViolationException(
          Kind.WRONG_DECISION,
          "%s got %s from partition %d, expected %d"
              .formatted(request, answer, reported, expected));
    }
    return expected;
  }
}

package dev.orderpipe.stages.order;

import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.BatchReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the plan of each batch. It can build those of a backlog on a worker, and never waits for
 * that: a plan that is not ready is built again on the polling thread. See journal/stage-costs.md.
 */
final class BatchPlanner implements AutoCloseable {
  private static final int MAX_JOBS = 16;

  private final Environment environment;
  private final BatchPlan.SessionReadListener readListener;
  private final AtomicLong plannedAheadCount;
  private final ArrayDeque<PlanJob> idleJobs = new ArrayDeque<>();

  /** The jobs whose batch is still to come, in the order of their batches. */
  private final List<PlanJob> pendingJobs = new ArrayList<>();

  private @Nullable Worker worker;
  private BatchPlan currentPlan;
  private int jobCount;

  BatchPlanner(Environment environment, BatchPlan.SessionReadListener readListener) {
    this.environment = environment;
    this.readListener = readListener;
    plannedAheadCount = environment.getMetrics().register("order_batches_planned_ahead_total");
    currentPlan = new BatchPlan(readListener);
  }

  /** Starts planning a later batch, whose plan is used if {@code state} lasts until then. */
  void planAhead(BatchReader batch, OrderStageState state) {
    if (worker == null) {
      worker = environment.createWorker("planner", Environment.Priority.LATENCY_CRITICAL);
    }
    PlanJob job = addJob(batch, state);
    if (job != null) {
      job.isSubmitted = true;
      worker.submit(job);
    }
  }

  /** Like {@link #planAhead}, on this thread. Returns null if the plan cannot be had at once. */
  @Nullable BatchPlan getLaterPlan(BatchReader batch, OrderStageState state) {
    PlanJob newJob = addJob(batch, state);
    if (newJob != null) {
      newJob.run();
    }
    for (int i = 0; i < pendingJobs.size(); i++) {
      PlanJob job = pendingJobs.get(i);
      if (job.firstSequence == batch.getFirstSequence() && job.isReady) {
        return job.plan;
      }
    }
    return null;
  }

  boolean hasFreeJob() {
    return !idleJobs.isEmpty() || jobCount < MAX_JOBS;
  }

  /** Returns the plan of the next batch. It is valid until a call for another batch. */
  BatchPlan getPlan(BatchReader batch, OrderStageState state) {
    while (!pendingJobs.isEmpty()
        && pendingJobs.getFirst().firstSequence <= batch.getFirstSequence()) {
      pendingJobs.removeFirst().deliverPlanIfReady(batch, state);
    }
    if (!currentPlan.isFor(batch)) {
      currentPlan.build(batch, state);
    }
    return currentPlan;
  }

  @Override
  public void close() {
    if (worker != null) {
      worker.close();
    }
  }

  /** Returns null if no job is free, or if this batch or a later one has a job. */
  private @Nullable PlanJob addJob(BatchReader batch, OrderStageState state) {
    if (!hasFreeJob()
        || (!pendingJobs.isEmpty()
            && pendingJobs.getLast().firstSequence >= batch.getFirstSequence())) {
      return null;
    }
    if (idleJobs.isEmpty()) {
      jobCount++;
      idleJobs.push(new PlanJob());
    }
    PlanJob job = idleJobs.pop();
    job.setBatch(batch, state);
    pendingJobs.add(job);
    return job;
  }

  /** It is reused after both its completion and the start of its batch. */
  private final class PlanJob implements Worker.Job {
    private final Buffer payload = new Buffer(0);
    private final BatchReader reader = new BatchReader();
    private BatchPlan plan = new BatchPlan(readListener);
    private @Nullable OrderStageState assumedState;
    private long firstSequence;
    private boolean isSubmitted;
    private volatile boolean isPending;
    private volatile boolean isReady;

    void setBatch(BatchReader batch, OrderStageState state) {
      reader.wrap(payload, 0, batch.copyPayloadTo(payload));
      firstSequence = batch.getFirstSequence();
      assumedState = state;
      isPending = true;
      isReady = false;
    }

    /** The link may have replaced an outvoted copy of the batch meanwhile. */
    void deliverPlanIfReady(BatchReader batch, OrderStageState state) {
      isPending = false;
      if (isReady && state.equals(assumedState) && batch.hasSamePayload(reader)) {
        BatchPlan usedPlan = currentPlan;
        currentPlan = plan;
        plan = usedPlan;
        plannedAheadCount.incrementAndGet();
      }
      releaseIfUnused();
    }

    @Override
    public void run() {
      if (isPending) {
        plan.build(reader, Objects.requireNonNull(assumedState));
        isReady = true;
      }
    }

    @Override
    public void complete(@Nullable IOException failure) {
      isSubmitted = false;
      releaseIfUnused();
    }

    private void releaseIfUnused() {
      if (!isSubmitted && !isPending) {
        idleJobs.push(this);
      }
    }
  }
}

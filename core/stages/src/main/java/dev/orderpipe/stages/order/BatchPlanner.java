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
  private final AtomicLong plannedAheadCount;
  private final ArrayDeque<PlanJob> idleJobs = new ArrayDeque<>();

  /** The jobs whose batch is still to come, in the order of their batches. */
  private final List<PlanJob> pendingJobs = new ArrayList<>();

  private @Nullable Worker worker;
  private BatchPlan currentPlan;
  private int jobCount;

  BatchPlanner(Environment environment) {
    this.environment = environment;
    plannedAheadCount = environment.getMetrics().register("order_batches_planned_ahead_total");
    currentPlan = new BatchPlan();
  }

  /** Starts planning a later batch, whose plan is used if {@code key} lasts until then. */
  void planAhead(BatchReader batch, HashKey key) {
    if (worker == null) {
      worker = environment.createWorker("planner", Environment.Priority.LATENCY_CRITICAL);
    }
    PlanJob job = addJob(batch, key);
    if (job != null) {
      job.isSubmitted = true;
      worker.submit(job);
    }
  }

  /** Like {@link #planAhead}, on this thread. Returns null if the plan cannot be had at once. */
  @Nullable BatchPlan getLaterPlan(BatchReader batch, HashKey key) {
    PlanJob newJob = addJob(batch, key);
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

  /** Returns the plan of the next batch. It is valid until the next call. */
  BatchPlan getPlan(BatchReader batch, HashKey key) {
    boolean isDelivered = false;
    while (!pendingJobs.isEmpty()
        && pendingJobs.getFirst().firstSequence <= batch.getFirstSequence()) {
      isDelivered = pendingJobs.removeFirst().tryDeliverPlan(batch, key);
    }
    if (!isDelivered) {
      currentPlan.build(batch, key);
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
  private @Nullable PlanJob addJob(BatchReader batch, HashKey key) {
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
    job.setBatch(batch, key);
    pendingJobs.add(job);
    return job;
  }

  /** It is reused after both its completion and the start of its batch. */
  private final class PlanJob implements Worker.Job {
    private final Buffer payload = new Buffer(0);
    private final BatchReader reader = new BatchReader();
    private BatchPlan plan = new BatchPlan();
    private @Nullable HashKey assumedKey;
    private long firstSequence;
    private boolean isSubmitted;
    private volatile boolean isPending;
    private volatile boolean isReady;

    void setBatch(BatchReader batch, HashKey key) {
      reader.wrap(payload, 0, batch.copyPayloadTo(payload));
      firstSequence = batch.getFirstSequence();
      assumedKey = key;
      isPending = true;
      isReady = false;
    }

    /** The link may have replaced an outvoted copy of the batch meanwhile. */
    boolean tryDeliverPlan(BatchReader batch, HashKey key) {
      isPending = false;
      boolean isUsable = isReady && key.equals(assumedKey) && batch.hasSamePayload(reader);
      if (isUsable) {
        BatchPlan usedPlan = currentPlan;
        currentPlan = plan;
        plan = usedPlan;
        plannedAheadCount.incrementAndGet();
      }
      releaseIfUnused();
      return isUsable;
    }

    @Override
    public void run() {
      if (isPending) {
        plan.build(reader, Objects.requireNonNull(assumedKey));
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

package dev.orderpipe.simulatedio;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import dev.orderpipe.io.Network;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a process: a polling thread, its workers and its sockets. */
public final class SimulatedProcess implements Environment {
  private static final long MIN_WAKE_UP_NS = 2_000;
  private static final long MAX_WAKE_UP_NS = 40_000;
  private static final long MAX_CLOCK_ORIGIN_NS = Duration.ofHours(1).toNanos();

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final SimulatedClock clock;
  private final ProcessNetwork network;
  private final ThreadContext pollingThread;
  private final Metrics metrics = new Metrics();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final Queue<Runnable> completions = new ArrayDeque<>();
  private SimulatedCore core = new SimulatedCore();
  private @Nullable Consumer<RuntimeException> failureHandler;
  private @Nullable Agent agent;
  private boolean alive = true;
  private boolean paused;
  private boolean pollScheduled;
  private long timerNs = Long.MAX_VALUE;

  SimulatedProcess(String name, Scheduler scheduler, SimulatedNetwork sharedNetwork) {
    this.scheduler = scheduler;
    random = scheduler.createRandom();
    clock = new SimulatedClock(scheduler, random.nextLong(MAX_CLOCK_ORIGIN_NS));
    pollingThread = new ThreadContext(name);
    network = new ProcessNetwork(this, scheduler, sharedNetwork);
  }

  /** Starts the polling thread. */
  public void start(Agent agent) {
    this.agent = agent;
    wakeUp();
  }

  /**
   * An unchecked exception crashes the process. It then goes to {@code handler}; without one it is
   * thrown from the {@link Simulation}'s run method.
   */
  public void setFailureHandler(Consumer<RuntimeException> handler) {
    failureHandler = handler;
  }

  /**
   * Kills the process. Each worker's current job stops at a random disk operation. Unsynced writes
   * survive, unless {@link SimulatedDisk#losePower} follows.
   */
  public void crash() {
    if (alive) {
      alive = false;
      agent = null;
      List.copyOf(workers).forEach(SimulatedWorker::interruptCurrentJob);
      workers.clear();
      completions.clear();
      network.closeAll();
    }
  }

  /** Makes {@link Network#canBindDatagramSocket} fail, as it does for another machine's address. */
  public void treatAddressesAsRemote() {
    network.treatAddressesAsRemote();
  }

  public void setCore(SimulatedCore core) {
    this.core = core;
  }

  /** Stops all threads until {@link #resume}. Datagrams queue up in the sockets meanwhile. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    wakeUp();
  }

  /** Pauses this process and frees its addresses, so that it can stand for a memory snapshot. */
  public void suspend() {
    pause();
    network.releaseAddresses();
  }

  /** Ends {@link #suspend}. No other process may hold its addresses. */
  public void resumeSuspended() throws IOException {
    network.reclaimAddresses();
    resume();
  }

  /** Shifts the wall clock, and makes the monotonic clock run at {@code rate} (normally 1). */
  public void setClockSkew(Duration wallClockOffset, double rate) {
    clock.setSkew(wallClockOffset, rate);
    wakeUp();
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  public String getName() {
    return pollingThread.getProcessName();
  }

  @Override
  public Clock getClock() {
    return clock;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Metrics getMetrics() {
    return metrics;
  }

  @Override
  public Worker createWorker(String name, Priority priority) {
    SimulatedWorker worker = new SimulatedWorker(this, scheduler);
    workers.add(worker);
    return worker;
  }

  public long countOpenWorkers() {
    return workers.stream().filter(worker -> !worker.isClosed()).count();
  }

  @Override
  public void wakeUp() {
    if (!pollScheduled) {
      pollScheduled = true;
      scheduler.schedule(sampleWakeUpNs(), this::pollAgent);
    }
  }

  long sampleWakeUpNs() {
    return random.nextLong(MIN_WAKE_UP_NS, MAX_WAKE_UP_NS);
  }

  void chargeDatagram() {
    core.chargeDatagram(scheduler.getNowNs());
  }

  void postCompletion(Runnable completion) {
    completions.add(completion);
    wakeUp();
  }

  void runOnThread(ThreadContext thread, Runnable code) {
    ThreadContext previous = scheduler.switchThread(thread);
    try {
      code.run();
    } catch (RuntimeException failure) {
      crash();
      if (failureHandler == null) {
        throw failure;
      }
      failureHandler.accept(failure);
    } finally {
      scheduler.switchThread(previous);
    }
  }

  private void pollAgent() {
    long waitNs = core.getWaitNs(scheduler.getNowNs());
    if (waitNs > 0) {
      scheduler.schedule(waitNs + sampleWakeUpNs(), this::pollAgent);
      return;
    }
    pollScheduled = false;
    if (agent != null && !paused) {
      runOnThread(pollingThread, this::runDutyCycle);
    }
  }

  private void runDutyCycle() {
    while (!completions.isEmpty()) {
      completions.remove().run();
    }
    if (agent != null && agent.doWork(clock.getMonotonicNs()) > 0) {
      wakeUp();
    } else {
      armTimer();
    }
  }

  /** Keeps an earlier timer event, because deadlines move far more often than they expire. */
  private void armTimer() {
    if (agent == null) {
      return;
    }
    long delayNs = clock.getDelayUntilNs(agent.getNextDeadlineNs());
    if (delayNs == 0) {
      wakeUp();
    } else if (scheduler.getNowNs() + delayNs < timerNs) {
      timerNs = scheduler.getNowNs() + delayNs;
      scheduler.schedule(delayNs, this::onTimer);
    }
  }

  private void onTimer() {
    if (scheduler.getNowNs() == timerNs) {
      timerNs = Long.MAX_VALUE;
      armTimer();
    }
  }
}

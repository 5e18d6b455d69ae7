package dev.orderpipe.simulatedio;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * A single-threaded discrete-event simulation of processes, a network and disks. The same seed and
 * the same calls give the same execution.
 */
public final class Simulation {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;

  public Simulation(long seed) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
  }

  /** Returns the simulated time, which starts at 0. Each process's clock has its own origin. */
  public long getNowNs() {
    return scheduler.getNowNs();
  }

  /** Returns an independent generator derived from the seed. */
  public RandomGenerator createRandom() {
    return scheduler.createRandom();
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /**
   * Creates a process. Network faults refer to {@code name}, so a restart is a new process with the
   * name and the disks of the crashed one.
   */
  public SimulatedProcess createProcess(String name) {
    return new SimulatedProcess(name, scheduler, network);
  }

  public SimulatedDisk createDisk() {
    return new SimulatedDisk(scheduler);
  }

  public void schedule(Duration delay, Runnable action) {
    scheduler.schedule(delay.toNanos(), action);
  }

  /** Steps the wall clock of every process, in addition to its own skew. */
  public void stepWallClocks(Duration step) {
    scheduler.stepWallClocks(step.toNanos());
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Evaluates {@code condition} after every event; returns false if {@code timeout} came first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNs = getNowNs() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!scheduler.runNextEvent(deadlineNs)) {
        return condition.getAsBoolean();
      }
    }
    return true;
  }

  /** Returns the name of the process whose code is running, or an empty string. */
  public String getCurrentProcessName() {
    return scheduler.getCurrentThread().getProcessName();
  }
}

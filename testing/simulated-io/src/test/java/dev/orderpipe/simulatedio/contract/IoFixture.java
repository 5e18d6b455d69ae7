package dev.orderpipe.simulatedio.contract;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** An environment and a disk of one implementation, and the means to drive them. */
abstract class IoFixture implements Agent, Closeable {
  enum Implementation {
    SIMULATED,
    NIO,
    NATIVE
  }

  private IntSupplier work = () -> 0;
  private long deadlineNs = Long.MAX_VALUE;

  static IoFixture create(Implementation implementation, Path directory) throws IOException {
    return switch (implementation) {
      case SIMULATED -> new Simulated();
      case NIO -> new Real(PollingSettings.PORTABLE, directory);
      case NATIVE -> new Real(new PollingSettings(true, 0, false), directory);
    };
  }

  abstract Environment getEnvironment();

  abstract Disk getDisk();

  abstract void runUntil(BooleanSupplier condition);

  void setWork(IntSupplier work) {
    this.work = work;
  }

  void setDeadlineNs(long deadlineNs) {
    this.deadlineNs = deadlineNs;
  }

  @Override
  public int doWork(long nowNs) {
    return work.getAsInt();
  }

  @Override
  public long getNextDeadlineNs() {
    return deadlineNs;
  }

  private static final class Simulated extends IoFixture {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.createProcess("process");
    private final Disk disk = simulation.createDisk();

    @Override
    Environment getEnvironment() {
      return process;
    }

    @Override
    Disk getDisk() {
      return disk;
    }

    @Override
    void runUntil(BooleanSupplier condition) {
      process.start(this);
      assertThat(simulation.runUntil(condition, Duration.ofMinutes(1))).isTrue();
    }

    @Override
    public void close() {
      process.crash();
    }
  }

  private static final class Real extends IoFixture {
    private final SystemEnvironment environment;
    private final FileDisk disk;

    Real(PollingSettings settings, Path directory) throws IOException {
      environment = new SystemEnvironment(settings);
      disk = new FileDisk(directory);
    }

    @Override
    Environment getEnvironment() {
      return environment;
    }

    @Override
    Disk getDisk() {
      return disk;
    }

    @Override
    void runUntil(BooleanSupplier condition) {
      while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
        environment.runCycle(this);
      }
    }

    @Override
    public void close() throws IOException {
      environment.close();
      disk.close();
    }
  }
}

package dev.orderpipe.chaos.fault;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.config.NodeConfig;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * The faults to inject into one node, in a file that the node and the controlling process both map.
 * A node opens it only if it was started for fault testing. Thread-safe.
 */
public final class FaultSwitches {
  private static final VarHandle PROBABILITY = JAVA_DOUBLE.varHandle();
  private static final VarHandle FLAG = JAVA_INT.varHandle();

  private static final VarHandle DURATION = ValueLayout.JAVA_LONG.varHandle();
  private static final long INBOUND_LOSS_OFFSET = 0;
  private static final long OUTBOUND_LOSS_OFFSET = 8;
  private static final long DISK_STALLED_OFFSET = 16;
  private static final long WRONG_DECISION_OFFSET = 20;
  private static final long DISK_FULL_OFFSET = 24;
  private static final long DURATIONS_OFFSET = 32;
  private static final long LENGTH = DURATIONS_OFFSET + (long) Long.BYTES * Timing.values().length;

  /** The faults that have a duration as their strength. */
  public enum Timing {
    /** Added to each outbound datagram. */
    SEND_DELAY,
    /** The maximum of a further, random delay of each outbound datagram. */
    SEND_JITTER,
    /** Added to each duty cycle, like the wait for a busy processor. */
    CYCLE_DELAY,
    /** Added to each write and sync. */
    DISK_DELAY,
    /** Added to the wall clock. */
    CLOCK_ERROR
  }

  private final MemorySegment memory;

  private FaultSwitches(MemorySegment memory) {
    this.memory = memory;
  }

  public static FaultSwitches open(ClusterDirectory directory, NodeConfig node) throws IOException {
    Path file =
        Files.createDirectories(directory.getRunDirectory()).resolve(node.name() + ".faults");
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return new FaultSwitches(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, LENGTH, Arena.ofAuto()));
    }
  }

  /** Sets the probabilities of losing a datagram. At 1, bulk transfers fail too. */
  public void setLoss(double inbound, double outbound) {
    PROBABILITY.setVolatile(memory, INBOUND_LOSS_OFFSET, inbound);
    PROBABILITY.setVolatile(memory, OUTBOUND_LOSS_OFFSET, outbound);
  }

  public void setTiming(Timing fault, Duration duration) {
    DURATION.setVolatile(memory, getOffset(fault), duration.toNanos());
  }

  long getTimingNs(Timing fault) {
    return (long) DURATION.getVolatile(memory, getOffset(fault));
  }

  /** Blocks for the duration of {@code fault}. */
  void sleepFor(Timing fault) {
    LockSupport.parkNanos(getTimingNs(fault));
  }

  @SuppressWarnings("EnumOrdinal") // Both processes run the same build.
  private static long getOffset(Timing fault) {
    return DURATIONS_OFFSET + (long) Long.BYTES * fault.ordinal();
  }

  public void setDiskStalled(boolean stalled) {
    FLAG.setVolatile(memory, DISK_STALLED_OFFSET, stalled ? 1 : 0);
  }

  public void setDiskFull(boolean full) {
    FLAG.setVolatile(memory, DISK_FULL_OFFSET, full ? 1 : 0);
  }

  /** Makes a stage replica compute one wrong result. */
  public void requestWrongDecision() {
    FLAG.setVolatile(memory, WRONG_DECISION_OFFSET, 1);
  }

  public boolean isWrongDecisionPending() {
    return (int) FLAG.getVolatile(memory, WRONG_DECISION_OFFSET) != 0;
  }

  /** Returns true once per {@link #requestWrongDecision}. */
  boolean consumeWrongDecision() {
    return isWrongDecisionPending() && FLAG.compareAndSet(memory, WRONG_DECISION_OFFSET, 1, 0);
  }

  double getInboundLoss() {
    return (double) PROBABILITY.getVolatile(memory, INBOUND_LOSS_OFFSET);
  }

  double getOutboundLoss() {
    return (double) PROBABILITY.getVolatile(memory, OUTBOUND_LOSS_OFFSET);
  }

  boolean isDiskStalled() {
    return (int) FLAG.getVolatile(memory, DISK_STALLED_OFFSET) != 0;
  }

  boolean isDiskFull() {
    return (int) FLAG.getVolatile(memory, DISK_FULL_OFFSET) != 0;
  }
}

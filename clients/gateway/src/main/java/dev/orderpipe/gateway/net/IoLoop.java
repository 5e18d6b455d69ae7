package dev.orderpipe.gateway.net;

import dev.orderpipe.io.Agent;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs some connections on one thread: their system calls, their encryption and their protocols, in
 * turn. The thread must run the attachment of each key that {@link #selector} selects.
 */
public final class IoLoop implements Agent {
  private static final long TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  // These bound one cycle, so that the cluster's results never wait for long.
  private static final int MAX_INPUT_BYTES_PER_CYCLE = 8 << 10;
  private static final int MAX_RUNS_PER_CYCLE = 64;
  private static final int MAX_TRANSFERS_PER_CYCLE = 32;
  private static final int TIMER_CHECKS_PER_SLICE = 32;

  private static final long MIN_SLICE_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(1_800);

  final Selector selector;

  /** Holds the bytes of one read or write. */
  final ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);

  /** The share of the connections that this loop gets, relative to the other loops. */
  final int weight;

  final Function<Protocol.Peer, Protocol> protocolFactory;

  // An entry of these may have moved to another loop since it was added.
  final RunQueue<TcpConnection> scheduledConnections;
  final RunQueue<ProtocolDriver> scheduledDrivers;

  private final List<ProtocolDriver> drivers = new ArrayList<>();
  private final ByteBuffer inputBuffer = ByteBuffer.allocate(TcpConnection.MAX_INPUT_BYTES);
  private long timerDeadlineNs = Long.MIN_VALUE;
  private int timerIndex;

  /** {@code wakeUpAction} must be thread-safe, and cause a call of {@link #doWork}. */
  public IoLoop(
      Selector selector,
      Runnable wakeUpAction,
      int weight,
      Function<Protocol.Peer, Protocol> protocolFactory) {
    this.selector = selector;
    this.weight = weight;
    this.protocolFactory = protocolFactory;
    scheduledConnections = new RunQueue<>(wakeUpAction);
    scheduledDrivers = new RunQueue<>(wakeUpAction);
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs >= timerDeadlineNs) {
      checkTimers(nowNs);
    }
    return runProtocols() + runTransfers();
  }

  @Override
  public long getNextDeadlineNs() {
    return timerDeadlineNs;
  }

  /** Closes every connection, after one more attempt to write. Call it on the loop's thread. */
  public void shutDown(String cause) {
    drivers.forEach(driver -> driver.shutDown(cause));
    while (runTransfers() > 0) {
      Thread.onSpinWait();
    }
  }

  void addDriver(ProtocolDriver driver) {
    driver.index = drivers.size();
    drivers.add(driver);
  }

  void removeDriver(ProtocolDriver driver) {
    drivers.set(driver.index, drivers.getLast());
    drivers.getLast().index = driver.index;
    drivers.removeLast();
    driver.index = ProtocolDriver.NO_INDEX;
  }

  private int runProtocols() {
    int runCount = 0;
    int byteCount = 0;
    ProtocolDriver driver;
    while (runCount < MAX_RUNS_PER_CYCLE
        && byteCount < MAX_INPUT_BYTES_PER_CYCLE
        && (driver = scheduledDrivers.pollEntry()) != null) {
      if (driver.connection.loop == this) {
        byteCount += driver.runProtocol(inputBuffer);
      } else {
        driver.resumeProtocol();
      }
      runCount++;
    }
    return runCount;
  }

  private int runTransfers() {
    int workCount = 0;
    TcpConnection connection;
    while (workCount < MAX_TRANSFERS_PER_CYCLE
        && (connection = scheduledConnections.pollEntry()) != null) {
      if (connection.loop == this) {
        connection.transferBytes();
      } else {
        connection.scheduleTransfer();
      }
      workCount++;
    }
    return workCount;
  }

  /** Checks one slice of the connections, because 10,000 at once would stall the thread. */
  private void checkTimers(long nowNs) {
    if (timerIndex >= drivers.size()) {
      timerIndex = 0;
    }
    int endIndex = Math.min(drivers.size(), timerIndex + TIMER_CHECKS_PER_SLICE);
    for (; timerIndex < endIndex; timerIndex++) {
      drivers.get(timerIndex).checkTimers();
    }
    int sliceCount = Math.max(1, Math.ceilDiv(drivers.size(), TIMER_CHECKS_PER_SLICE));
    timerDeadlineNs = nowNs + Math.max(MIN_SLICE_INTERVAL_NS, TIMER_INTERVAL_NS / sliceCount);
  }
}

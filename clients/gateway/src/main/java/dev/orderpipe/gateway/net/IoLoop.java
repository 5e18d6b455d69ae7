package dev.orderpipe.gateway.net;

import dev.orderpipe.io.Agent;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;

/**
 * Makes the system calls, and does the encryption, of some connections. Its thread must run the
 * attachment of each key that {@link #selector} selects.
 */
public final class IoLoop implements Agent {
  /** Bounds the time for which writes delay reads. */
  private static final int MAX_TRANSFERS_PER_CYCLE = 32;

  final Selector selector;

  /** Holds the bytes of one read or write. */
  final ByteBuffer buffer = ByteBuffer.allocateDirect(64 << 10);

  final ByteBuffer tlsRecords = ByteBuffer.allocateDirect(TlsStream.MAX_RECORD_BYTES);

  /** The share of the connections that this loop gets, relative to the other loops. */
  final int weight;

  /** Belongs to the polling thread. */
  int connectionCount;

  final Runnable wakeUpAction;
  final RunQueue<TcpConnection> scheduledConnections;

  /** {@code wakeUpAction} must be thread-safe, and cause a call of {@link #doWork}. */
  public IoLoop(Selector selector, Runnable wakeUpAction, int weight) {
    this.selector = selector;
    this.wakeUpAction = wakeUpAction;
    this.weight = weight;
    scheduledConnections = new RunQueue<>(wakeUpAction);
  }

  @Override
  public int doWork(long nowNs) {
    return runTransfers();
  }

  @Override
  public long getNextDeadlineNs() {
    return Long.MAX_VALUE;
  }

  /** Runs the scheduled transfers, after every connection has been aborted. */
  void finishTransfers() {
    while (runTransfers() > 0) {
      Thread.onSpinWait();
    }
  }

  private int runTransfers() {
    int workCount = 0;
    TcpConnection connection;
    while (workCount < MAX_TRANSFERS_PER_CYCLE
        && (connection = scheduledConnections.pollEntry()) != null) {
      connection.transferBytes();
      workCount++;
    }
    return workCount;
  }
}

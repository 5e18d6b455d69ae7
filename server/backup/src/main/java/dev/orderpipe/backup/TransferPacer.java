package dev.orderpipe.backup;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.BulkTransport;
import dev.orderpipe.sequencer.RestorePointServer;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Keeps a copy from a partition's replicas below 50 MB/s while the partition gets requests. */
final class TransferPacer {
  private static final long PAUSE_NS_PER_BYTE = 20;
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Asking a silent sequencer takes seconds. */
  private static final long RETRY_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  private final BulkTransport transport;
  private final NodeId sequencer;
  private long nextCheckNs = System.nanoTime();
  private long lastSequence;
  private boolean isBusy;

  TransferPacer(BulkTransport transport, NodeId sequencer) {
    this.transport = transport;
    this.sequencer = sequencer;
  }

  void pauseAfterChunk(int byteCount) {
    if (System.nanoTime() - nextCheckNs >= 0) {
      checkActivity();
    }
    if (isBusy) {
      LockSupport.parkNanos(byteCount * PAUSE_NS_PER_BYTE);
    }
  }

  private void checkActivity() {
    try {
      long sequence = RestorePointServer.fetchAnswer(transport, sequencer).lastChangeSequence();
      isBusy = sequence != lastSequence;
      lastSequence = sequence;
      nextCheckNs = System.nanoTime() + CHECK_INTERVAL_NS;
    } catch (IOException _) {
      isBusy = true;
      nextCheckNs = System.nanoTime() + RETRY_INTERVAL_NS;
    }
  }
}

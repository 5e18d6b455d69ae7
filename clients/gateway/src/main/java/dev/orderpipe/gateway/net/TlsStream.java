package dev.orderpipe.gateway.net;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/** The server's side of a TLS connection. The handshake's computations run on another thread. */
final class TlsStream implements ByteStream {
  static final int MAX_RECORD_BYTES = 20 << 10;

  /** Its content never outlives one call, and a stream can move to another thread. */
  private static final ThreadLocal<ByteBuffer> RECORDS =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(MAX_RECORD_BYTES));

  // What is left over between calls, which is usually nothing.
  private final ByteQueue receivedRecords = new ByteQueue();
  private final ByteQueue unsentRecord = new ByteQueue();

  private final ByteStream socket;
  private final SSLEngine engine;
  private final Runnable taskListener;
  private volatile boolean isBusy;

  /** {@code taskListener} is called, on any thread, when the stream has ceased to be busy. */
  TlsStream(ByteStream socket, SSLEngine engine, Runnable taskListener) {
    this.socket = socket;

    this.taskListener = taskListener;
    this.engine = engine;
  }

  @Override
  public int getReadSize() {
    return MAX_RECORD_BYTES;
  }

  @Override
  public boolean readBytes(ByteBuffer target) throws IOException {
    ByteBuffer records = RECORDS.get();
    int bufferedBytes = receivedRecords.getSize();
    receivedRecords.peekBytes(records.clear());
    // Buffered records come first, because the end of the stream may follow them.
    boolean hasProgress = (bufferedBytes > 0 || isHandshaking()) && decryptRecords(records, target);
    if (!hasProgress) {
      if (engine.isInboundDone()) {
        throw new EOFException("the client has closed the TLS session");
      }
      if (!records.hasRemaining()) {
        throw new SSLException("cannot decrypt a record within " + MAX_RECORD_BYTES + " bytes");
      }
      socket.readBytes(records);
      hasProgress = decryptRecords(records, target);
    }
    receivedRecords.removeBytes(bufferedBytes);
    receivedRecords.appendBytes(records.flip());
    return hasProgress
        && (receivedRecords.getSize() > 0 || isBusy || isHandshaking() || engine.isInboundDone());
  }

  @Override
  public boolean writeBytes(ByteBuffer source) throws IOException {
    ByteBuffer records = RECORDS.get();
    if (unsentRecord.getSize() > 0) {
      unsentRecord.peekBytes(records.clear());
      socket.writeBytes(records.flip());
      unsentRecord.removeBytes(records.position());
    }
    while (unsentRecord.getSize() == 0) {
      if (!source.hasRemaining() && engine.getHandshakeStatus() != HandshakeStatus.NEED_WRAP) {
        return true;
      }
      SSLEngineResult result = engine.wrap(source, records.clear());
      if (result.bytesProduced() == 0 && result.getHandshakeStatus() != HandshakeStatus.FINISHED) {
        throw new SSLException("cannot encrypt a record: " + result.getStatus());
      }
      if (!socket.writeBytes(records.flip())) {
        unsentRecord.appendBytes(records);
      }
    }
    return false;
  }

  @Override
  public boolean isBusy() {
    return isBusy;
  }

  @Override
  public boolean finishOutput() throws IOException {
    engine.closeOutbound();
    return writeBytes(ByteBuffer.allocate(0));
  }

  /** Returns whether a record was consumed, or the handshake has a step that needs no input. */
  private boolean decryptRecords(ByteBuffer records, ByteBuffer target) throws SSLException {
    records.flip();
    SSLEngineResult result;
    do {
      result = engine.unwrap(records, target);
    } while (result.getStatus() == Status.OK
        && result.bytesConsumed() > 0
        && records.hasRemaining());
    boolean hasConsumed = records.position() > 0;
    records.compact();
    if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK && !isBusy) {
      isBusy = true;
      Thread.startVirtualThread(this::runTasks);
      return true;
    }
    return hasConsumed
        || (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP
            && unsentRecord.getSize() == 0);
  }

  private boolean isHandshaking() {
    return engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING;
  }

  private void runTasks() {
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
    isBusy = false;
    taskListener.run();
  }
}

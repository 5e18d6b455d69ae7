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

  private final ByteBuffer receivedRecords = ByteBuffer.allocate(MAX_RECORD_BYTES);
  private final ByteBuffer unsentRecord = ByteBuffer.allocate(MAX_RECORD_BYTES).flip();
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
    // Buffered records come first, because the end of the stream may follow them.
    if (decryptRecords(target)) {
      return true;
    }
    if (engine.isInboundDone()) {
      throw new EOFException("the client has closed the TLS session");
    }
    if (!receivedRecords.hasRemaining()) {
      throw new SSLException("cannot decrypt a record within " + MAX_RECORD_BYTES + " bytes");
    }
    socket.readBytes(receivedRecords);
    return decryptRecords(target);
  }

  @Override
  public boolean writeBytes(ByteBuffer source) throws IOException {
    while (socket.writeBytes(unsentRecord)) {
      if (!source.hasRemaining() && engine.getHandshakeStatus() != HandshakeStatus.NEED_WRAP) {
        return true;
      }
      SSLEngineResult result = engine.wrap(source, unsentRecord.clear());
      unsentRecord.flip();
      if (result.bytesProduced() == 0 && result.getHandshakeStatus() != HandshakeStatus.FINISHED) {
        throw new SSLException("cannot encrypt a record: " + result.getStatus());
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
  private boolean decryptRecords(ByteBuffer target) throws SSLException {
    receivedRecords.flip();
    SSLEngineResult result;
    do {
      result = engine.unwrap(receivedRecords, target);
    } while (result.getStatus() == Status.OK && result.bytesConsumed() > 0);
    boolean hasConsumed = receivedRecords.position() > 0;
    receivedRecords.compact();
    if (result.getHandshakeStatus() == HandshakeStatus.NEED_TASK && !isBusy) {
      isBusy = true;
      Thread.startVirtualThread(this::runTasks);
      return true;
    }
    return hasConsumed
        || (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP
            && !unsentRecord.hasRemaining());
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

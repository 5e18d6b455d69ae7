package dev.orderpipe.gateway.net;

import java.nio.ByteBuffer;

/** The logic of one TCP connection, without I/O. All methods run on the polling thread. */
public interface Protocol {
  /** The other end of the connection. */
  interface Peer {
    /** Returns the remote address, for the log. */
    String getAddress();

    /** Returns the bytes to send, and has them sent after the current call. */
    OutputBuffer getOutput();

    /** Causes a call of {@link Protocol#processInput}. Thread-safe. */
    void resumeInput();
  }

  /** Consumes the complete messages of {@code input}, for as long as {@link #isReading}. */
  void processInput(ByteBuffer input);

  /** Returns false to apply backpressure. */
  boolean isReading();

  /**
   * Returns whether the peer has presented a valid password, so that no new connection evicts it.
   */
  boolean isAuthenticated();

  /** Called about ten times a second. */
  void checkTimers();

  /** Returns true to discard all further input, and to close unless {@link #isDraining}. */
  boolean isFinished();

  /**
   * Returns whether a finished connection stays open until the peer has read the output and closed
   * its side. Input to a closed socket causes a reset, which discards what the peer has not read.
   */
  boolean isDraining();

  /**
   * Returns whether the connection stays open although its input has ended. It then reads no more.
   */
  default boolean tryEndInput() {
    return false;
  }

  /** Called once, when the connection ends. */
  void onDisconnect(String cause);

  /** The server stops. The output gets one more attempt to be sent. */
  void onShutdown();
}

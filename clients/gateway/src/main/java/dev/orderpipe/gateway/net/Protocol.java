package dev.orderpipe.gateway.net;

import java.nio.ByteBuffer;

/**
 * The logic of one TCP connection, without I/O. All methods run on the thread of its {@link
 * IoLoop}.
 */
public interface Protocol {
  /** The other end of the connection. */
  interface Peer {
    /** Returns the remote address, for the log. */
    String getAddress();

    /** After false, {@link Protocol#writeOutput} is called once there is room again. */
    boolean isWritable();

    /** Queues a copy of {@code bytes}, even if the peer is not writable. */
    void sendBytes(ByteBuffer bytes);

    /** Causes calls of {@link #processInput} and {@link #writeOutput}. Thread-safe. */
    void resumeProtocol();

    /**
     * Returns true if the connections with {@code keyHash} belong to another thread. This protocol
     * must then return without output, and one of that thread gets the input that it has not
     * consumed.
     */
    default boolean tryMoveConnection(int keyHash) {
      return false;
    }
  }

  /** Consumes the complete messages of {@code input}, for as long as {@link #isReading}. */
  void processInput(ByteBuffer input);

  /** Sends what it has held back while the peer was not writable. Returns whether that was all. */
  boolean writeOutput();

  /** Returns false to apply backpressure. */
  boolean isReading();

  /**
   * Returns whether the peer has presented a valid password, so that no new connection evicts it.
   */
  boolean isAuthenticated();

  /** Called ten times a second, or at least once a second among very many connections. */
  void checkTimers();

  /** Returns true to discard all further input, and to close unless {@link #isDraining}. */
  boolean isFinished();

  /**
   * Returns whether a finished connection stays open until the peer has read the output and closed
   * its side. Input to a closed socket causes a reset, which discards what the peer has not read.
   */
  boolean isDraining();

  /** Returns whether the connection stays open although its input has ended. */
  boolean tryEndInput();

  /** Called once, when the connection ends. */
  void onDisconnect(String cause);

  /** The server is about to close the connection. The output gets one more attempt to be sent. */
  void onShutdown(String cause);
}

package dev.orderpipe.benchmarks.gateway;

import java.io.Closeable;
import java.io.IOException;

/** Sends requests through one API, and passes the index of each accepted one to a listener. */
interface Driver extends Closeable {
  /** Does not wait for the answer. */
  void sendRequest(TestRequest request) throws IOException;

  /** Called in a busy loop by the sending thread, so that the client adds no wake-up. */
  default void pollAnswers() throws IOException {}
}

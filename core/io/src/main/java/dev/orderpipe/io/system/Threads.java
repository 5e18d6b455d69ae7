package dev.orderpipe.io.system;

import java.time.Duration;

/** Creates and ends the threads that serve a polling thread. */
final class Threads {
  /** A stalled disk must not prevent a shutdown. */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(1);

  private Threads() {}

  static Thread startDaemon(String name, Runnable body) {
    return Thread.ofPlatform().name(name).daemon().start(body);
  }

  static void join(Thread thread) {
    try {
      thread.join(JOIN_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

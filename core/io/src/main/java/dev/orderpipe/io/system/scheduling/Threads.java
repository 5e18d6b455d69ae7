package dev.orderpipe.io.system.scheduling;

import java.time.Duration;

/** Creates and ends the threads that serve a polling thread. */
public final class Threads {
  /** A stalled disk must not prevent a shutdown. */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(1);

  private Threads() {}

  public static Thread startDaemon(String name, Runnable body) {
    return Thread.ofPlatform().name(name).daemon().start(body);
  }

  public static void join(Thread thread) {
    try {
      thread.join(JOIN_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

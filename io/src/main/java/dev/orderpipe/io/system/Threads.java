package dev.orderpipe.io.system;

import java.time.Duration;
import java.util.concurrent.ThreadFactory;

/** Creates and ends the threads that serve a polling thread. */
final class Threads {
  /** A stalled disk must not prevent a shutdown. */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(1);

  private static volatile Runnable initializer = () -> {};

  private Threads() {}

  /** Sets what each thread of this class runs first from now on. */
  static void setInitializer(Runnable newInitializer) {
    initializer = newInitializer;
  }

  static ThreadFactory createDaemonFactory(String name) {
    return body ->
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  initializer.run();
                  body.run();
                });
  }

  static Thread startDaemon(String name, Runnable body) {
    Thread thread = createDaemonFactory(name).newThread(body);
    thread.start();
    return thread;
  }

  static void join(Thread thread) {
    try {
      thread.join(JOIN_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

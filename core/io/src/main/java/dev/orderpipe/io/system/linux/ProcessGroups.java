package dev.orderpipe.io.system.linux;

/**
 * The session and the process group of this process. All methods need Linux, and ignore failures.
 */
public final class ProcessGroups {
  private ProcessGroups() {}

  public static boolean isSupported() {
    return Linux.isAvailable();
  }

  /** Has no effect in the leader of a process group, such as a job of an interactive shell. */
  public static void startSession() {
    new NativeFunction("setsid").call(0, 0);
  }

  /** Leaves the parent's group, to which a terminal or a job runner sends its signals. */
  public static void startGroup() {
    new NativeFunction("setpgid").call(0, 0);
  }
}

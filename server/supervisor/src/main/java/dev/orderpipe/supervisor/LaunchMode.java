package dev.orderpipe.supervisor;

/** Who started a long-running process, and therefore who stops it. */
public enum LaunchMode {
  /** Started by a user or a service manager. It logs to standard error. */
  FOREGROUND,
  /** Started by {@code up} or its supervisor, and stopped by {@code down}. */
  BACKGROUND,
  /** Exits when its parent process does, even if the parent is killed. */
  ATTACHED
}

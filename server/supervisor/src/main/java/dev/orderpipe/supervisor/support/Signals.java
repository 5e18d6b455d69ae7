package dev.orderpipe.supervisor.support;

import java.io.IOException;

/** Sends the signals that {@link ProcessHandle} cannot, through the shell's built-in command. */
public final class Signals {
  private Signals() {}

  /** {@code signal} is a name such as STOP. */
  public static void sendSignal(String signal, long... pids) throws IOException {
    StringBuilder command = new StringBuilder("kill -s " + signal);
    for (long pid : pids) {
      command.append(' ').append(pid);
    }
    int exitCode =
        new ProcessBuilder("sh", "-c", command.toString()).start().onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException("'" + command + "' exited with code " + exitCode);
    }
  }

  /** Sends SIGKILL, and waits for the exit. */
  public static void killProcess(Process process) {
    // For a process that has exited, onExit waits for any thread that now has its ID.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }
}

package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.NativeFunction;
import java.lang.foreign.Arena;

/** Hints to the Linux scheduler. Without a thread ID, they affect the calling thread. */
public final class ThreadScheduling {
  private static final int BACKGROUND_NICE_INCREMENT = 10;
  private static final int PR_SET_TIMERSLACK = 29;

  /** The default lets every timeout expire 50 us late. */
  private static final long TIMER_SLACK_NS = 1000;

  private static final NativeFunction SCHED_SETSCHEDULER = new NativeFunction("sched_setscheduler");
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;

  private ThreadScheduling() {}

  /** Cannot be undone without privileges. Returns whether the kernel permitted it. */
  static boolean enterIdleClass(int threadId) {
    return setPolicy(threadId, SCHED_IDLE);
  }

  static void leaveIdleClass(int threadId) {
    setPolicy(threadId, SCHED_OTHER);
  }

  public static void applyToCurrentThread(Priority priority) {
    if (priority == Priority.BACKGROUND) {
      Libc.NICE.call(BACKGROUND_NICE_INCREMENT, 0);
    } else {
      Libc.PRCTL.call(PR_SET_TIMERSLACK, TIMER_SLACK_NS);
    }
  }

  private static boolean setPolicy(int threadId, int policy) {
    try (Arena arena = Arena.ofConfined()) {
      long parameters = arena.allocate(Long.BYTES).address();
      return SCHED_SETSCHEDULER.call(threadId, policy, parameters) == 0;
    }
  }
}

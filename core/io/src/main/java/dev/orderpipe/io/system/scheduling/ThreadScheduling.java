package dev.orderpipe.io.system.scheduling;

import dev.orderpipe.io.Environment.Priority;
import dev.orderpipe.io.system.linux.Libc;
import dev.orderpipe.io.system.linux.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.CompletableFuture;

/** Hints to the Linux scheduler. Without a thread ID, they affect the calling thread. */
public final class ThreadScheduling {
  private static final int BACKGROUND_NICE_INCREMENT = 10;
  private static final int PR_SET_TIMERSLACK = 29;

  /** The default lets every timeout expire 50 us late. */
  private static final long TIMER_SLACK_NS = 1000;

  private static final NativeFunction SCHED_SETSCHEDULER = new NativeFunction("sched_setscheduler");
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;

  private static final NativeFunction SETPRIORITY = new NativeFunction("setpriority");
  private static final NativeFunction SYSCALL = new NativeFunction("syscall");
  private static final int PRIO_PROCESS = 0;
  private static final int SYS_SCHED_SETATTR =
      "aarch64".equals(System.getProperty("os.arch")) ? 274 : 314;
  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_ATTR_RUNTIME = 24;
  private static final long SHORT_TIME_SLICE_NS = 100_000;

  private ThreadScheduling() {}

  /** Returns whether this process may raise a thread's priority to where it was. */
  static boolean canRaisePriority() {
    return CompletableFuture.supplyAsync(
            () -> Libc.NICE.call(1, 0) - 1 == Libc.NICE.call(-1, 0),
            body -> Threads.startDaemon("priority-probe", body))
        .join();
  }

  static void setNiceValue(int threadId, int niceValue) {
    SETPRIORITY.call(PRIO_PROCESS, threadId, niceValue);
  }

  /** From Linux 6.12 on, such a thread preempts those of the same priority when it wakes up. */
  public static void requestShortTimeSlice(int threadId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      attributes.set(ValueLayout.JAVA_INT, 0, SCHED_ATTR_BYTES);
      attributes.set(ValueLayout.JAVA_LONG, SCHED_ATTR_RUNTIME, SHORT_TIME_SLICE_NS);
      SYSCALL.call(SYS_SCHED_SETATTR, threadId, attributes.address(), 0, 0);
    }
  }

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

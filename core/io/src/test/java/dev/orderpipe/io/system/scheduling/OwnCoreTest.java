package dev.orderpipe.io.system.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.linux.Linux;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnCoreTest {
  private static final String SCHED_OTHER = "0";
  private static final String SCHED_IDLE = "5";
  private static final int POLICY_FIELD_INDEX = 40;

  private record IdleAgent() implements Agent {
    @Override
    public int doWork(long nowNs) {
      return 0;
    }

    @Override
    public long getNextDeadlineNs() {
      return Long.MAX_VALUE;
    }
  }

  /** With 1,000 polling threads on the machine, no core is left for the workers alone. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void pinsOnlyThePollingThreadAndMovesOrDemotesItsWorkers(int threadCount) throws IOException {
    Assumptions.assumeTrue(Linux.isAvailable());
    PollingSettings settings = PollingSettings.createBlocking().withOwnCore(0, threadCount);
    CoreAssignment cores =
        CoreAssignment.create(
            settings, ThreadAffinity.getInitialMask(), DiskAffinity.getDiskProcessors());
    List<Object> workerState = new ArrayList<>();
    try (Closeable _ = ThreadAffinity.restoreInitialMask();
        SystemEnvironment environment = new SystemEnvironment(settings)) {
      environment.claimOwnCore();
      environment
          .createWorker("worker", Environment.Priority.BACKGROUND)
          .submit(OwnCoreTest::readMaskAndPolicy, workerState::addAll, workerState::add);
      while (workerState.isEmpty()) {
        environment.runCycle(new IdleAgent());
      }

      assertThat(ThreadAffinity.getMask(ThreadAffinity.CURRENT_THREAD)).isEqualTo(cores.polling());
      boolean isDemoted = !cores.isIsolated() && ThreadScheduling.canRaisePriority();
      assertThat(workerState)
          .containsExactly(cores.background(), isDemoted ? SCHED_IDLE : SCHED_OTHER);
    }
  }

  private static List<Object> readMaskAndPolicy() throws IOException {
    return List.of(ThreadAffinity.getMask(ThreadAffinity.CURRENT_THREAD), readPolicy());
  }

  private static String readPolicy() throws IOException {
    return Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[POLICY_FIELD_INDEX];
  }
}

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
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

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

  @Test
  void pinsOnlyThePollingThreadAndDemotesItsWorkers() throws IOException {
    Assumptions.assumeTrue(Linux.isAvailable());
    List<Object> workerState = new ArrayList<>();
    try (Closeable _ = ThreadAffinity.restoreInitialMask();
        SystemEnvironment environment =
            new SystemEnvironment(PollingSettings.createBlocking().withOwnCore(0, 1))) {
      environment.claimOwnCore();
      environment
          .createWorker("worker", Environment.Priority.BACKGROUND)
          .submit(OwnCoreTest::readMaskAndPolicy, workerState::addAll, workerState::add);
      while (workerState.isEmpty()) {
        environment.runCycle(new IdleAgent());
      }

      assertThat(ThreadAffinity.getMask(ThreadAffinity.CURRENT_THREAD).cardinality()).isOne();
      BitSet expectedMask =
          DiskAffinity.removeProcessors(
              ThreadAffinity.getInitialMask(), DiskAffinity.getDiskProcessors());
      assertThat(workerState)
          .containsExactly(
              expectedMask, StarvationGuard.canPromoteThreads() ? SCHED_IDLE : SCHED_OTHER);
    }
  }

  private static List<Object> readMaskAndPolicy() throws IOException {
    return List.of(ThreadAffinity.getMask(ThreadAffinity.CURRENT_THREAD), readPolicy());
  }

  private static String readPolicy() throws IOException {
    return Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[POLICY_FIELD_INDEX];
  }
}

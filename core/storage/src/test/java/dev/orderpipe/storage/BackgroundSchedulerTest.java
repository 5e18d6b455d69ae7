package dev.orderpipe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackgroundSchedulerTest {
  private static final long PAUSES_PER_TIME_SLICE =
      BackgroundScheduler.TIME_SLICE_NS / WritePacer.MAX_STEP_NS;

  private final SimulatedStoreHost host = new SimulatedStoreHost(1);
  private final BackgroundScheduler scheduler = host.getStore().getScheduler();

  BackgroundSchedulerTest() throws IOException {
    scheduler.setDelaysWrites(true);
  }

  @Test
  void delaysAWriteByOneTimeSlicePerReplicaIndexUnlessItIsUrgent() throws IOException {
    assertThat(countPausesOfWrite(0)).isZero();
    assertThat(countPausesOfWrite(2)).isEqualTo(2 * PAUSES_PER_TIME_SLICE);

    host.getStore().setWritesUrgent(true);
    assertThat(countPausesOfWrite(2)).isZero();

    host.getStore().setWritesUrgent(false);
    scheduler.setDelaysWrites(false);
    assertThat(countPausesOfWrite(2)).isZero();
  }

  @Test
  void exactlyOneReplicaHasItsTimeSliceAtAnyTime() {
    for (int step = 0; step < 20; step++) {
      assertThat(IntStream.range(0, NodeId.GROUP_SIZE).filter(this::hasTimeSlice)).hasSize(1);
      host.runFor(Duration.ofMillis(70));
    }
  }

  private long countPausesOfWrite(int replicaIndex) throws IOException {
    scheduler.assignReplicaIndex(replicaIndex, host.getProcess().getClock());
    long initialCount = host.getDisk().getPauseCount();
    return scheduler.delayTask(host.getDisk()::getPauseCount).call() - initialCount;
  }

  private boolean hasTimeSlice(int replicaIndex) {
    scheduler.assignReplicaIndex(replicaIndex, host.getProcess().getClock());
    long initialCount = host.getDisk().getPauseCount();
    scheduler.waitForTimeSlice();
    return host.getDisk().getPauseCount() == initialCount;
  }
}

package dev.orderpipe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackgroundTurnsTest {
  private static final long PAUSES_PER_TURN = BackgroundTurns.TURN_NS / WritePacer.MAX_STEP_NS;

  private final SimulatedHost host = new SimulatedHost(1);
  private final BackgroundTurns turns = host.getStore().getTurns();

  BackgroundTurnsTest() throws IOException {
    turns.setDelaysWrites(true);
  }

  @Test
  void delaysAWriteByOneTurnPerSlotUnlessItIsNeededAtOnce() throws IOException {
    assertThat(countPausesOfWrite(0)).isZero();
    assertThat(countPausesOfWrite(2)).isEqualTo(2 * PAUSES_PER_TURN);

    host.getStore().setWritesUrgent(true);
    assertThat(countPausesOfWrite(2)).isZero();

    host.getStore().setWritesUrgent(false);
    turns.setDelaysWrites(false);
    assertThat(countPausesOfWrite(2)).isZero();
  }

  @Test
  void exactlyOneSlotHasItsTurnAtAnyTime() {
    for (int step = 0; step < 20; step++) {
      assertThat(IntStream.range(0, NodeId.GROUP_SIZE).filter(this::hasTurn)).hasSize(1);
      host.runFor(Duration.ofMillis(70));
    }
  }

  private long countPausesOfWrite(int slot) throws IOException {
    turns.assignSlot(slot, host.getProcess().getClock());
    long initialCount = host.getDisk().getPauseCount();
    return turns.delayTask(host.getDisk()::getPauseCount).call() - initialCount;
  }

  private boolean hasTurn(int slot) {
    turns.assignSlot(slot, host.getProcess().getClock());
    long initialCount = host.getDisk().getPauseCount();
    turns.waitForTurn();
    return host.getDisk().getPauseCount() == initialCount;
  }
}

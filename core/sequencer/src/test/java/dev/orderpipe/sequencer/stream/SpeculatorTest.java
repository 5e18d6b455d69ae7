package dev.orderpipe.sequencer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.EntryHandler;
import dev.orderpipe.consensus.ReplicatedLog;
import dev.orderpipe.multicast.LinkSender;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.simulatedio.SimulatedEndpoint;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SpeculatorTest {
  private static final int TICKS_PER_SECOND = 100;
  private static final long TICK_NS = 1_000_000_000 / TICKS_PER_SECOND;
  private static final long LOW_RATE = Speculator.MIN_PAUSING_RATE - TICKS_PER_SECOND;

  private final BatchWriter batch = new BatchWriter(256);
  private final Speculator speculator;
  private long replicatedIndex;
  private boolean acknowledgesReceipts;
  private long sequence;
  private long nowNs = 1_000 * TICK_NS;

  SpeculatorTest() throws IOException {
    SimulatedEndpoint endpoint =
        SimulatedPartition.SMALLEST_DATAGRAMS.createNode(
            new Simulation(1), NodeId.of(Role.SEQUENCER, 0));
    LinkSender link =
        new LinkSender(endpoint.process(), endpoint.transport(), Role.ORDER, LinkSettings.DEFAULTS);
    link.reset(/* epoch= */ 1, /* index= */ 0, /* digest= */ 0);
    ReplicatedLog log =
        (ReplicatedLog)
            Proxy.newProxyInstance(
                ReplicatedLog.class.getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (_, method, arguments) -> invokeLog(method, arguments));
    speculator = new Speculator(link, log, endpoint.process().getMetrics());
    batch.beginBatch(/* firstSequence= */ 1, /* timestampMicros= */ 0);
    batch.beginRun(/* sessionId= */ 1, /* firstRequestNumber= */ 0, /* oldestUnanswered= */ 0);
    batch.endRecord(RecordType.DEPOSIT);
  }

  @Test
  void emitsReplicatedEntriesBelowThePausingRate() {
    recordLoad(LOW_RATE, /* tickCount= */ 3 * TICKS_PER_SECOND);
    replicatedIndex = 2;

    assertThat(speculator.emitReplicatedEntries()).isEqualTo(2);
    assertThat(acknowledgesReceipts).isTrue();
  }

  @Test
  void pausesAtThePausingRateUntilTheRateHasBeenLowForTwoSeconds() {
    replicatedIndex = 1;

    recordLoad(Speculator.MIN_PAUSING_RATE, /* tickCount= */ TICKS_PER_SECOND / 2);
    assertThat(speculator.emitReplicatedEntries()).isZero();
    assertThat(acknowledgesReceipts).isFalse();

    recordLoad(LOW_RATE, /* tickCount= */ 3 * TICKS_PER_SECOND / 2);
    assertThat(speculator.emitReplicatedEntries()).isZero();

    recordLoad(LOW_RATE, /* tickCount= */ TICKS_PER_SECOND / 2);
    assertThat(speculator.emitReplicatedEntries()).isOne();
    assertThat(acknowledgesReceipts).isTrue();
  }

  @Test
  void pauseEmitsNoEntryTwice() {
    recordLoad(LOW_RATE, /* tickCount= */ 1);
    replicatedIndex = 1;
    speculator.emitReplicatedEntries();
    replicatedIndex = 2;
    recordLoad(2 * Speculator.MIN_PAUSING_RATE, /* tickCount= */ TICKS_PER_SECOND / 2);
    speculator.emitReplicatedEntries();

    assertThat(speculator.recordCommit(1, /* digest= */ 1)).as("entry 1 was emitted").isTrue();
    assertThat(speculator.recordCommit(2, /* digest= */ 2)).as("entry 2 was emitted").isFalse();
  }

  private void recordLoad(long requestsPerSecond, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      nowNs += TICK_NS;
      sequence += requestsPerSecond / TICKS_PER_SECOND;
      speculator.recordSequence(sequence, nowNs);
    }
  }

  /** Implements a log that loses nothing, and whose entries have their index as the digest. */
  private @Nullable Object invokeLog(Method method, Object[] arguments) {
    switch (method.getName()) {
      case "containsEntry" -> {
        return true;
      }
      case "setAcknowledgesReceipts" -> acknowledgesReceipts = (boolean) arguments[0];
      case "readReplicated" -> readEntry((long) arguments[0], (EntryHandler) arguments[1]);
      default -> throw new UnsupportedOperationException(method.getName());
    }
    return null;
  }

  private void readEntry(long index, EntryHandler handler) {
    if (index <= replicatedIndex) {
      handler.onEntry(index, /* view= */ 1, index, batch.getBuffer(), 0, batch.getLength());
    }
  }
}

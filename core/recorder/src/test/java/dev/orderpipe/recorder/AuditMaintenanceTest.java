package dev.orderpipe.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.recorder.store.AuditAppender;
import dev.orderpipe.recorder.store.AuditLimits;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.recorder.store.AuditStoreTest;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditMaintenanceTest {
  private static final AuditLimits LIMITS = new AuditLimits(1L << 30, 1L << 30);

  /** After a restart of all sequencers, each is recovering until this pass ends. */
  @Test
  void firstVerificationReadsOver100MegabytesPerSecond() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedProcess process = simulation.createProcess("sequencer");
    SimulatedDisk disk = simulation.createDisk();
    AuditStore store = AuditStore.open(disk, Long.MAX_VALUE);
    AuditAppender appender = new AuditAppender(store, Long.MAX_VALUE);
    AuditStoreTest.appendEntries(appender, 1, 50_000, 1);
    appender.completeFile();
    AuditMaintenance maintenance =
        new AuditMaintenance(
            new RecorderContext(null, process, null, null, disk, 0, LIMITS, () -> LIMITS),
            store,
            new GapFiller(List.of(), store, LIMITS, null, null),
            new TradingDayIndex());
    process.start(maintenance);

    Duration timeout = Duration.ofNanos(10 * store.listFiles().getFirst().length());

    assertThat(simulation.runUntil(maintenance::isVerified, timeout)).isTrue();
  }
}

package dev.orderpipe.io.system;

import static dev.orderpipe.io.system.ThreadAffinity.CURRENT_THREAD;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CorePinnerTest {
  @Test
  @Timeout(60)
  void pinsThreadsOnlyWhileTheBackgroundCoreHasIdleTime(@TempDir Path directory) throws Exception {
    assumeTrue(Linux.isAvailable() && Runtime.getRuntime().availableProcessors() >= 2);
    BitSet allowed = ThreadAffinity.getMask(CURRENT_THREAD);
    int backgroundCore = allowed.length() - 1;
    CoreLayout layout = new CoreLayout(toMask(allowed.nextSetBit(0)), toMask(backgroundCore));
    Path statFile = Files.createFile(directory.resolve("stat"));
    AtomicLong pinnedGauge = new AtomicLong();

    try (CorePinner pinner = new CorePinner(layout, statFile, pinnedGauge)) {
      for (int ticks = 0; allowed.equals(ThreadAffinity.getMask(CURRENT_THREAD)); ticks += 10) {
        String line = "cpu%d 0 0 0 %d 0".formatted(backgroundCore, ticks);
        Files.move(Files.writeString(directory.resolve("next"), line), statFile, ATOMIC_MOVE);
        Thread.sleep(10);
      }
      assertThat(pinnedGauge).hasValue(1);
      assertThat(ThreadAffinity.getMask(CURRENT_THREAD)).isEqualTo(layout.pollingMask());
      assertThat(getMaskOfNewThread(() -> {})).isEqualTo(layout.backgroundMask());
      assertThat(getMaskOfNewThread(pinner::exemptCurrentThread))
          .isEqualTo(DiskAffinity.removeDiskProcessors(allowed));

      while (!allowed.equals(ThreadAffinity.getMask(CURRENT_THREAD))) {
        Thread.sleep(10);
      }
      assertThat(pinnedGauge).hasValue(0);
    }
  }

  private static BitSet getMaskOfNewThread(Runnable firstAction) {
    CompletableFuture<BitSet> mask = new CompletableFuture<>();
    Threads.startDaemon(
        "worker",
        () -> {
          firstAction.run();
          mask.complete(ThreadAffinity.getMask(CURRENT_THREAD));
        });
    return mask.join();
  }

  private static BitSet toMask(int core) {
    BitSet mask = new BitSet();
    mask.set(core);
    return mask;
  }
}

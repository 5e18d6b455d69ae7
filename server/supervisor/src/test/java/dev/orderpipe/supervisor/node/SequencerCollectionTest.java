package dev.orderpipe.supervisor.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.TuningConfig.ProfileName;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.tuning.TuningProfile;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A started schedule cannot be stopped, so it runs in another JVM. */
class SequencerCollectionTest {
  static final class GrowingHeap {
    private GrowingHeap() {}

    public static void main(String[] arguments) throws IOException {
      WeakReference<byte[]> garbage = new WeakReference<>(new byte[48 << 20]);
      TuningProfile profile =
          new TuningProfile(
              ProfileName.DEDICATED,
              PollingSettings.PORTABLE,
              TuningProfile.Timers.SHORT,
              new TuningProfile.Batching(false, false),
              Duration.ZERO,
              List.of());
      CollectionSchedule.start(
          NodeId.of(Role.SEQUENCER, 0),
          profile,
          /* memoryBytesPerNode= */ 4L << 30,
          /* ringBytes= */ () -> 0);
      Polling.waitUntil(Duration.ofSeconds(20), () -> garbage.refersTo(null));
    }
  }

  @Test
  void dedicatedSequencerWithAmpleMemoryCollects48MibOfGarbage() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms512m",
                "-Xmn256m",
                "-Xlog:gc",
                "--class-path",
                System.getProperty("java.class.path"),
                GrowingHeap.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("System.gc()");
    assertThat(process.waitFor()).isZero();
  }
}

package dev.orderpipe.io.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleTimeMeterTest {
  @Test
  void sumsIdleAndIoWaitOfItsCoresSinceThePreviousCall(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("stat");
    Files.writeString(file, "cpu  1 1 1 9 9 0\ncpu0 1 1 1 1 1 0\ncpu1 1 1 1 100 10 0\n");
    IdleTimeMeter meter = new IdleTimeMeter(file, BitSet.valueOf(new long[] {0b10}));
    Files.writeString(file, "cpu  5 5 5 99 99 0\ncpu0 5 5 5 50 50 0\ncpu1 5 5 5 103 12 7\n");

    assertThat(meter.measureIdleMs()).isEqualTo(50);
    assertThat(meter.measureIdleMs()).isZero();
  }
}

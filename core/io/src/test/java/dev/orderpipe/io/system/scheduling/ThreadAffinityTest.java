package dev.orderpipe.io.system.scheduling;

import static dev.orderpipe.io.system.scheduling.ThreadAffinity.CURRENT_THREAD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.io.system.linux.Linux;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class ThreadAffinityTest {
  @Test
  void childProcessInheritsTheInitialMaskOnlyWhileItIsRestored() throws IOException {
    assumeTrue(Linux.isAvailable());
    try (Closeable _ = ThreadAffinity.restoreInitialMask()) {
      String initialMask = readChildProcessMask();
      BitSet mask = ThreadAffinity.getMask(CURRENT_THREAD);
      int firstProcessor = mask.nextSetBit(0);
      ThreadAffinity.setMask(CURRENT_THREAD, mask.get(0, firstProcessor + 1));

      try (Closeable _ = ThreadAffinity.restoreInitialMask()) {
        assertThat(readChildProcessMask()).isEqualTo(initialMask);
      }
      assertThat(readChildProcessMask()).endsWith("\t" + firstProcessor);
    }
  }

  @Test
  void sharesAreDisjointAndCoverAllProcessors() {
    BitSet allowed = BitSet.valueOf(new long[] {0b1101_1010});
    assertThat(ThreadAffinity.selectShare(allowed, 0, 3).stream()).containsExactly(1, 6);
    assertThat(ThreadAffinity.selectShare(allowed, 1, 3).stream()).containsExactly(3, 7);
    assertThat(ThreadAffinity.selectShare(allowed, 2, 3).stream()).containsExactly(4);
  }

  private static String readChildProcessMask() throws IOException {
    Process child = new ProcessBuilder("grep", "Cpus_allowed_list", "/proc/self/status").start();
    try (BufferedReader output = child.inputReader()) {
      return output.readLine();
    }
  }
}

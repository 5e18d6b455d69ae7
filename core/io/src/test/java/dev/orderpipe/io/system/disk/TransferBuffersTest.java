package dev.orderpipe.io.system.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferBuffersTest {
  private static final int THREAD_COUNT = 64;

  /** A fixed pool starts a thread for each task, and all of them stay alive. */
  @Test
  void idleThreadsHoldNoNativeMemory(@TempDir Path directory) throws Exception {
    try (FileDisk disk = new FileDisk(directory);
        DiskFile file = disk.open("file", Disk.Mode.WRITE);
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      System.gc();
      long startBytes = getDirectBytes();
      for (int i = 0; i < THREAD_COUNT; i++) {
        executor
            .submit(
                () -> {
                  file.write(0, new byte[1], 0, 1);
                  return null;
                })
            .get();
      }

      assertThat(getDirectBytes() - startBytes).isLessThan(8 << 20);
    }
  }

  private static long getDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }
}

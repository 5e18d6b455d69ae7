package dev.orderpipe.io.system.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferBuffersTest {
  private static final int THREAD_COUNT = 64;

  @Test
  void shortLivedThreadsDoNotAccumulateNativeMemory(@TempDir Path directory) throws Exception {
    try (FileDisk disk = new FileDisk(directory);
        DiskFile file = disk.open("file", Disk.Mode.WRITE)) {
      System.gc();
      long startBytes = getDirectBytes();
      for (int i = 0; i < THREAD_COUNT; i++) {
        FutureTask<Void> write =
            new FutureTask<>(
                () -> {
                  file.write(0, new byte[1], 0, 1);
                  return null;
                });
        Thread.ofPlatform().start(write).join();
        write.get();
      }

      assertThat(getDirectBytes() - startBytes).isLessThan(8 << 20);
    }
  }

  @Test
  void retainsNothingOfAnEndedThread() throws Exception {
    WeakReference<Object> task = runTaskWithBuffer();

    // The JVM releases a thread shortly after join returns.
    for (int i = 0; i < 20 && !task.refersTo(null); i++) {
      Thread.sleep(50);
      System.gc();
    }

    assertThat(task.get()).isNull();
  }

  private static WeakReference<Object> runTaskWithBuffer() throws InterruptedException {
    FutureTask<ByteBuffer> task = new FutureTask<>(TransferBuffers::getBuffer);
    Thread.ofPlatform().start(task).join();
    return new WeakReference<>(task);
  }

  private static long getDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }
}

package dev.orderpipe.io.system.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskInterruptsTest {
  @TempDir Path root;

  @Test
  void findsOnlyTheBusiestInterruptOfSingleQueueDisks() throws IOException {
    addInterrupt("vda", 35, "0,1,0,0", 1);
    addInterrupt("vda", 36, "0,0,0,900", 3);
    addInterrupt("vdb", 37, "0,0,900,0", 2);
    Files.createDirectories(root.resolve("sys/block/vdb/mq/1"));
    Files.createDirectories(root.resolve("sys/block/loop0"));

    assertThat(DiskInterrupts.findProcessors(root).stream()).containsExactly(3);
  }

  @Test
  void findsNothingWithoutSysfs() {
    assertThat(DiskInterrupts.findProcessors(root).stream()).isEmpty();
  }

  private void addInterrupt(String disk, int number, String counts, int processor)
      throws IOException {
    Files.createDirectories(root.resolve("sys/block/" + disk + "/device"));
    writeFile("sys/block/" + disk + "/msi_irqs", Integer.toString(number), "msix");
    writeFile("sys/kernel/irq/" + number, "per_cpu_count", counts);
    writeFile("proc/irq/" + number, "effective_affinity_list", Integer.toString(processor));
  }

  private void writeFile(String directory, String name, String line) throws IOException {
    Files.writeString(Files.createDirectories(root.resolve(directory)).resolve(name), line + "\n");
  }
}

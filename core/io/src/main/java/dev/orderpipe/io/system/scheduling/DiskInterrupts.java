package dev.orderpipe.io.system.scheduling;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the processors that take all interrupts of a PCI disk, because it has only one queue. */
final class DiskInterrupts {
  private static final Logger LOG = LoggerFactory.getLogger(DiskInterrupts.class);

  private DiskInterrupts() {}

  /** Reads Linux's {@code sys} and {@code proc} under {@code root}. */
  static BitSet findProcessors(Path root) {
    BitSet processors = new BitSet();
    try (DirectoryStream<Path> disks = Files.newDirectoryStream(root.resolve("sys/block"))) {
      for (Path disk : disks) {
        Path interrupts = disk.resolve("device/../msi_irqs");
        if (Files.isDirectory(interrupts) && !Files.exists(disk.resolve("mq/1"))) {
          addProcessor(root, interrupts, processors);
        }
      }
    } catch (IOException | NumberFormatException e) {
      LOG.debug("Cannot find the disks' interrupts", e);
    }
    return processors;
  }

  /** The busiest interrupt is the queue's. Another one reports changes of the configuration. */
  private static void addProcessor(Path root, Path interruptDirectory, BitSet processors)
      throws IOException {
    long maxCount = 0;
    String targets = "";
    try (DirectoryStream<Path> interrupts = Files.newDirectoryStream(interruptDirectory)) {
      for (Path interrupt : interrupts) {
        String name = "irq/" + interrupt.getFileName();
        String counts = readText(root, "sys/kernel/" + name + "/per_cpu_count");
        long count = Arrays.stream(counts.split(",", -1)).mapToLong(Long::parseLong).sum();
        if (count > maxCount) {
          maxCount = count;
          targets = readText(root, "proc/" + name + "/effective_affinity_list");
        }
      }
    }
    if (targets.matches("\\d{1,4}")) {
      processors.set(Integer.parseInt(targets));
    }
  }

  private static String readText(Path root, String name) throws IOException {
    return Files.readString(root.resolve(name)).strip();
  }
}

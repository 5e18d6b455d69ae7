package dev.orderpipe.io.system;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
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
          addProcessors(root, interrupts, processors);
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot find the disks' interrupts", e);
    }
    return processors;
  }

  private static void addProcessors(Path root, Path interruptDirectory, BitSet processors)
      throws IOException {
    try (DirectoryStream<Path> interrupts = Files.newDirectoryStream(interruptDirectory)) {
      for (Path interrupt : interrupts) {
        String name = "irq/" + interrupt.getFileName();
        String counts = readText(root, "sys/kernel/" + name + "/per_cpu_count");
        String targets = readText(root, "proc/" + name + "/effective_affinity_list");
        if (!counts.matches("[0,]*") && targets.matches("\\d{1,4}")) {
          processors.set(Integer.parseInt(targets));
        }
      }
    }
  }

  private static String readText(Path root, String name) throws IOException {
    return Files.readString(root.resolve(name)).strip();
  }
}

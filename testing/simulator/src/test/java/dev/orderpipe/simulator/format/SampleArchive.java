package dev.orderpipe.simulator.format;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** A ZIP file with one data directory per node. It compresses the preallocated log segments. */
final class SampleArchive {
  private SampleArchive() {}

  /** Fails if {@code path} exists, because a sample must never be regenerated. */
  static void writeArchive(Path path, Map<String, Disk> disksByNode) throws IOException {
    try (var zip =
        new ZipOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE_NEW))) {
      for (var node : disksByNode.entrySet()) {
        for (String fileName : node.getValue().listFiles()) {
          zip.putNextEntry(new ZipEntry(node.getKey() + "/" + fileName));
          try (DiskFile file = node.getValue().open(fileName, Disk.Mode.READ)) {
            zip.write(file.readPrefix(Integer.MAX_VALUE));
          }
        }
      }
    }
  }

  static void extractArchive(Path path, Map<String, Disk> disksByNode) throws IOException {
    try (var zip = new ZipInputStream(Files.newInputStream(path))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String[] nodeAndFile = entry.getName().split("/", 2);
        Disk disk = requireNonNull(disksByNode.get(nodeAndFile[0]));
        byte[] content = zip.readAllBytes();
        try (DiskFile file = disk.open(nodeAndFile[1], Disk.Mode.WRITE)) {
          file.write(0, content, 0, content.length);
        }
      }
    }
  }
}

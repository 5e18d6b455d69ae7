package dev.orderpipe.simulator;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.simulatedio.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/** Changes the files of one disk as bit rot, lost or misdirected writes and operators can. */
final class FileCorrupter {
  private static final int MAX_FILE_BYTES = 1 << 24;
  private static final int MAX_OVERWRITTEN_BYTES = 32;

  private final Disk disk;
  private final Disk backup;
  private final FuzzInput input;

  /** Also takes the backup from which old files and blocks are restored. */
  FileCorrupter(SimulatedDisk disk, FuzzInput input) {
    this.disk = disk;
    this.input = input;
    backup = disk.createCopy();
  }

  void corruptFile() {
    try {
      List<String> names = disk.listFiles();
      if (!names.isEmpty()) {
        corruptFile(input.readElement(names), input.readElement(names));
        disk.syncDirectory();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void corruptFile(String name, String otherName) throws IOException {
    byte[] content = readFile(disk, name);
    switch (input.readChoice(8)) {
      case 0 -> disk.delete(name);
      case 1 -> writeFile(name, Arrays.copyOf(content, input.readChoice(2 * content.length + 1)));
      case 2 -> writeFile(name, readFile(backup, name));
      case 3 -> writeFile(name, readFile(disk, otherName));
      case 4 -> writeFile(name, copyBlock(readFile(backup, name), content));
      case 5 -> writeFile(name, copyBlock(readFile(disk, otherName), content));
      default -> writeFile(name, overwriteBytes(content));
    }
  }

  /** Beyond its end, {@code source} reads as zeros. */
  private byte[] copyBlock(byte[] source, byte[] target) {
    int targetOffset = readBlockOffset(target);
    int sourceOffset = input.readChoice(2) == 0 ? targetOffset : readBlockOffset(source);
    byte[] paddedSource = Arrays.copyOf(source, sourceOffset + Disk.BLOCK_SIZE);
    int length = Math.min(Disk.BLOCK_SIZE, target.length - targetOffset);
    System.arraycopy(paddedSource, sourceOffset, target, targetOffset, length);
    return target;
  }

  private byte[] overwriteBytes(byte[] content) {
    int offset = readUsedOffset(content);
    input.readBytes(content, offset, Math.min(MAX_OVERWRITTEN_BYTES, content.length - offset) + 1);
    return content;
  }

  private int readBlockOffset(byte[] content) {
    return readUsedOffset(content) / Disk.BLOCK_SIZE * Disk.BLOCK_SIZE;
  }

  /** Moves back to a non-zero byte, because most of a log segment is padding. */
  private int readUsedOffset(byte[] content) {
    int offset = input.readChoice(Math.max(1, content.length));
    int usedOffset = offset;
    while (usedOffset > 0 && content[usedOffset] == 0) {
      usedOffset--;
    }
    return usedOffset == offset ? offset : Math.max(0, usedOffset - input.readChoice(256));
  }

  private static byte[] readFile(Disk source, String name) throws IOException {
    if (!source.listFiles().contains(name)) {
      return new byte[0];
    }
    try (DiskFile file = source.open(name, Disk.Mode.READ)) {
      return file.readPrefix(MAX_FILE_BYTES);
    }
  }

  private void writeFile(String name, byte[] content) throws IOException {
    try (DiskFile file = disk.open(name, Disk.Mode.WRITE)) {
      file.truncate(0);
      file.write(0, content, 0, content.length);
      file.sync();
    }
  }
}

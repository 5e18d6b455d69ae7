package dev.orderpipe.simulatedio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Disk.Mode;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Environment.Priority;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final int SEED_COUNT = 100;

  @Test
  void powerLossKeepsLosesOrTearsOnlyUnsyncedWrites() throws IOException {
    Set<String> results = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedDisk disk = new Simulation(seed).createDisk();
      writeBlock(disk, "synced", Mode.WRITE_SYNCHRONOUS, 1);
      writeBlock(disk, "unsynced", Mode.WRITE_SYNCHRONOUS, 1);
      disk.syncDirectory();
      writeBlock(disk, "unsynced", Mode.WRITE, 2);

      disk.losePower();

      assertThat(readBlock(disk, "synced")).isEqualTo(createBlock(1));
      byte[] block = readBlock(disk, "unsynced");
      results.add(
          Arrays.equals(block, createBlock(1))
              ? "lost"
              : Arrays.equals(block, createBlock(2)) ? "kept" : "torn");
    }
    assertThat(results).containsExactlyInAnyOrder("lost", "kept", "torn");
  }

  @Test
  void powerLossKeepsOrLosesAnUnsyncedRenameAtomically() throws IOException {
    Set<List<String>> results = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedDisk disk = new Simulation(seed).createDisk();
      writeBlock(disk, "old", Mode.WRITE_SYNCHRONOUS, 1);
      disk.syncDirectory();
      disk.rename("old", "new");
      disk.losePower();
      results.add(disk.listFiles());
    }
    assertThat(results).containsExactlyInAnyOrder(List.of("old"), List.of("new"));
  }

  @Test
  void crashInterruptsAJobBetweenAnyTwoOperations() {
    Set<Integer> fileCounts = new HashSet<>();
    Set<Object> completions = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedDisk disk = simulation.createDisk();
      SimulatedProcess process = simulation.createProcess("writer");
      process
          .createWorker("disk", Priority.BACKGROUND)
          .submit(
              () -> {
                writeBlock(disk, "first", Mode.WRITE, 1);
                writeBlock(disk, "second", Mode.WRITE, 1);
                return true;
              },
              completions::add,
              completions::add);
      process.crash();
      fileCounts.add(disk.listFiles().size());
    }
    assertThat(fileCounts).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(completions).isEmpty();
  }

  @Test
  void fullDiskRejectsGrowthButAllowsOverwrites() throws IOException {
    SimulatedDisk disk = new Simulation(1).createDisk();
    writeBlock(disk, "first", Mode.WRITE, 1);
    disk.setCapacityBytes(disk.getUsedBytes());

    writeBlock(disk, "first", Mode.WRITE, 2);

    assertThatIOException().isThrownBy(() -> writeBlock(disk, "second", Mode.WRITE, 1));
  }

  @Test
  void backupIsIndependentOfLaterCorruption() throws IOException {
    SimulatedDisk disk = new Simulation(1).createDisk();
    writeBlock(disk, "file", Mode.WRITE, 1);
    SimulatedDisk backup = disk.createCopy();

    assertThat(disk.flipRandomBit()).isTrue();
    assertThat(readBlock(disk, "file")).isNotEqualTo(createBlock(1));
    disk.restore(backup);
    assertThat(readBlock(disk, "file")).isEqualTo(createBlock(1));
  }

  private static byte[] createBlock(int value) {
    byte[] block = new byte[Disk.BLOCK_SIZE];
    Arrays.fill(block, (byte) value);
    return block;
  }

  private static void writeBlock(Disk disk, String name, Mode mode, int value) throws IOException {
    try (DiskFile file = disk.open(name, mode)) {
      file.write(0, createBlock(value), 0, Disk.BLOCK_SIZE);
    }
  }

  private static byte[] readBlock(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name, Mode.READ)) {
      byte[] block = new byte[Disk.BLOCK_SIZE];
      file.read(0, block, 0, block.length);
      return block;
    }
  }
}

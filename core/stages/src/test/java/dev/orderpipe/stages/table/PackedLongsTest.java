package dev.orderpipe.stages.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedLongsTest {
  @Test
  void restoresValuesOfEveryLengthAfterALongerBlock() throws IOException {
    long[] fullBlock = new long[PackedLongs.MAX_BLOCK_VALUES];
    Arrays.fill(fullBlock, -1);
    long[] boundaries =
        LongStream.range(0, Long.SIZE)
            .flatMap(bit -> LongStream.of(1L << bit, (1L << bit) - 1))
            .toArray();

    assertRoundTrip(fullBlock, boundaries, new long[] {0}, new long[0]);
  }

  @Test
  void omitsLeadingZeroBytes() throws IOException {
    StoredFile file = assertRoundTrip(new long[] {0, 255, 256, 65_536});

    assertThat(file.length()).isEqualTo(Long.BYTES + 2 + (0 + 1 + 2 + 3));
  }

  private static StoredFile assertRoundTrip(long[]... blocks) throws IOException {
    FileStore store = new FileStore(new Simulation(1).createDisk());
    PackedLongs packer = new PackedLongs();
    StoredFileWriter output = store.createWriter("longs");
    for (long[] block : blocks) {
      packer.writeBlock(block, block.length, output);
    }
    StoredFile file = output.finish();
    long[] values = new long[PackedLongs.MAX_BLOCK_VALUES];
    try (StoredFileReader input = store.openReader(file)) {
      for (long[] block : blocks) {
        assertThat(Arrays.copyOf(values, packer.readBlock(input, values))).isEqualTo(block);
      }
    }
    return file;
  }
}

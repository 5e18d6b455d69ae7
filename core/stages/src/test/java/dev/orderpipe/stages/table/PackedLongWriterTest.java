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

class PackedLongWriterTest {
  @Test
  void restoresValuesOfEveryLengthAfterALongerBlock() throws IOException {
    long[] fullBlock = new long[PackedLongWriter.MAX_BLOCK_VALUES];
    Arrays.fill(fullBlock, -1);
    long[] boundaries =
        LongStream.range(0, Long.SIZE)
            .flatMap(bit -> LongStream.of(1L << bit, (1L << bit) - 1))
            .toArray();

    assertRoundTrip(fullBlock, boundaries, new long[] {0});
  }

  @Test
  void omitsLeadingZeroBytes() throws IOException {
    StoredFile file = assertRoundTrip(new long[] {0, 255, 256, 65_536});

    assertThat(file.length()).isEqualTo(Long.BYTES + 2 + (0 + 1 + 2 + 3));
  }

  private static StoredFile assertRoundTrip(long[]... blocks) throws IOException {
    FileStore store = new FileStore(new Simulation(1).createDisk());
    StoredFileWriter output = store.createWriter("longs");
    PackedLongWriter writer = new PackedLongWriter(output);
    for (long[] block : blocks) {
      for (long value : block) {
        writer.writeLong(value);
      }
      writer.flush();
    }
    StoredFile file = output.finish();
    LongStream.Builder actual = LongStream.builder();
    try (StoredFileReader bytes = store.openReader(file)) {
      PackedLongReader input = new PackedLongReader(bytes);
      for (int i = Arrays.stream(blocks).mapToInt(block -> block.length).sum(); i > 0; i--) {
        actual.add(input.readLong());
      }
    }
    assertThat(actual.build().toArray())
        .isEqualTo(Arrays.stream(blocks).flatMapToLong(Arrays::stream).toArray());
    return file;
  }
}

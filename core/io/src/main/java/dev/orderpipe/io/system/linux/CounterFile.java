package dev.orderpipe.io.system.linux;

import java.nio.file.Path;
import java.util.Arrays;

/** A file of {@code /proc} that starts with decimal counters. Reading it does not allocate. */
public final class CounterFile implements AutoCloseable {
  private static final NativeFunction PREAD = new NativeFunction("pread");
  private static final int MAX_BYTES = 256;

  private final NativeStruct text = new NativeStruct(MAX_BYTES);
  private int descriptor;

  public CounterFile(Path path) {
    descriptor = Libc.openDescriptor(path, Libc.O_RDONLY);
  }

  /** Fills {@code counters} with the first numbers, or with zeros if the kernel lacks the file. */
  public void readCounters(long[] counters) {
    Arrays.fill(counters, 0);
    int length = PREAD.call(descriptor, text.address, MAX_BYTES, 0, 0);
    boolean isInNumber = false;
    for (int offset = 0, index = 0; offset < length && index < counters.length; offset++) {
      int digit = Character.digit(text.bytes.get(offset), 10);
      if (digit >= 0) {
        counters[index] = 10 * counters[index] + digit;
      } else if (isInNumber) {
        index++;
      }
      isInNumber = digit >= 0;
    }
  }

  @Override
  public void close() {
    Libc.closeDescriptor(descriptor);
    descriptor = -1;
  }
}

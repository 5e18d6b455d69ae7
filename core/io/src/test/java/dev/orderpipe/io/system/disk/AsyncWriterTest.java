package dev.orderpipe.io.system.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.AsyncWriter;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class AsyncWriterTest {
  @TempDir Path directory;

  /** Has no deadline, so it blocks forever unless the end of the write wakes it. */
  private record CompletionAgent(AsyncWriter writer) implements Agent {
    @Override
    public int doWork(long nowNs) {
      try {
        return writer.isCompleted() ? 1 : 0;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public long getNextDeadlineNs() {
      return Long.MAX_VALUE;
    }
  }

  @ParameterizedTest
  @CsvSource({"false, WRITE_SYNCHRONOUS", "true, WRITE_SYNCHRONOUS", "true, WRITE"})
  void completesWritesAndReportsFailure(boolean usesNativeCalls, Disk.Mode mode)
      throws IOException {
    byte[] expected = new byte[Disk.BLOCK_SIZE];
    byte[] actual = new byte[Disk.BLOCK_SIZE];
    try (var environment = new SystemEnvironment(new PollingSettings(usesNativeCalls, 0, false));
        FileDisk disk = new FileDisk(directory);
        DiskFile file = disk.open("file", mode);
        AsyncWriter writer = environment.createAsyncWriter("writer", expected.length)) {
      for (long block = 0; block < 5; block++) {
        Arrays.fill(expected, (byte) (block + 1));
        writer.startWrite(file, block * Disk.BLOCK_SIZE, expected, expected.length);
        awaitCompletion(environment, writer);
        file.read(block * Disk.BLOCK_SIZE, actual, 0, actual.length);
        assertThat(actual).isEqualTo(expected);
      }

      writer.startWrite(file, Long.MAX_VALUE, expected, expected.length);
      assertThatThrownBy(() -> awaitCompletion(environment, writer))
          .isInstanceOfAny(IOException.class, UncheckedIOException.class);
    }
  }

  private static void awaitCompletion(SystemEnvironment environment, AsyncWriter writer)
      throws IOException {
    while (!writer.isCompleted()) {
      environment.runCycle(new CompletionAgent(writer));
    }
  }
}

package dev.orderpipe.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FixRequestFuzzerTest {
  @Test
  void submitsExactlyWhatAnAuthenticatedClientSent(@TempDir Path directory) throws IOException {
    FixRequestFuzzer fuzzer = new FixRequestFuzzer(directory);
    byte[] input = new byte[100_000];
    new SplittableRandom(1).nextBytes(input);
    fuzzer.checkInput(input);
    assertThat(fuzzer.acceptanceCount).isGreaterThan(100);
    assertThat(fuzzer.wrongCredentialsCount).isGreaterThan(20);
  }
}

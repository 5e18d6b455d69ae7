package dev.orderpipe.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpRequestFuzzerTest {
  @Test
  void submitsExactlyWhatAnAuthenticatedClientSent(@TempDir Path directory) throws IOException {
    HttpRequestFuzzer fuzzer = new HttpRequestFuzzer(directory);
    byte[] input = new byte[100_000];
    new SplittableRandom(1).nextBytes(input);
    fuzzer.checkInput(input);
    assertThat(fuzzer.acceptanceCount).isGreaterThan(100);
    assertThat(fuzzer.wrongCredentialsCount).isGreaterThan(20);
  }
}

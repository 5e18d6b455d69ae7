package dev.orderpipe.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpFuzzerTest {
  @Test
  void alteredRequestsStayWithinTheClientsPermissions(@TempDir Path directory) throws IOException {
    HttpFuzzer fuzzer = new HttpFuzzer(directory);
    byte[] input = new byte[100_000];
    new SplittableRandom(1).nextBytes(input);
    fuzzer.checkInput(input);
    assertThat(fuzzer.submissionCount).isGreaterThan(100);
  }
}

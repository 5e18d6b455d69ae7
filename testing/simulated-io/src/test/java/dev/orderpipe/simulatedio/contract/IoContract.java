package dev.orderpipe.simulatedio.contract;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the tests of a subclass on the simulated and on both real implementations. */
@ParameterizedClass
@EnumSource(IoFixture.Implementation.class)
@Timeout(60)
abstract class IoContract {
  @Parameter IoFixture.Implementation implementation;
  IoFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = IoFixture.create(implementation, directory);
  }

  @AfterEach
  void closeFixture() throws IOException {
    fixture.close();
  }

  static byte[] createBytes(int length, long seed) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }
}

package dev.orderpipe.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PidFileTest {
  @Test
  void reportsThisProcessAsOwnerOnlyWhileItHoldsTheLock(@TempDir Path directory)
      throws IOException {
    PidFile file = new PidFile(directory.resolve("risk-1.pid"));
    assertThat(file.findOwner()).isEmpty();

    try (Closeable _ = file.tryAcquire(LaunchMode.FOREGROUND).orElseThrow()) {
      assertThat(file.tryAcquire(LaunchMode.ATTACHED)).isEmpty();
      assertThat(file.findOwner())
          .contains(
              new PidFile.Owner(
                  ProcessHandle.current().pid(), LaunchMode.FOREGROUND, /* isVisible= */ true));
    }

    assertThat(file.path()).isNotEmptyFile();
    assertThat(file.findOwner()).isEmpty();
  }
}

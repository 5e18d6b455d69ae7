package dev.orderpipe.benchmarks.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** A gateway on its own cores, for the duration of one run. */
final class GatewayProcess implements AutoCloseable {
  static final int FIX_PORT = 9878;
  static final int API_PORT = 8080;

  private final Process process;

  /** Returns when the gateway is ready. */
  GatewayProcess(String launcher, Path directory, String cores) throws IOException {
    process =
        new ProcessBuilder(
                "taskset",
                "-c",
                cores,
                launcher,
                "gateway",
                directory.toString(),
                "--id=1",
                "--fix-port=" + FIX_PORT,
                "--http-port=" + API_PORT)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (process.inputReader(UTF_8).readLine() == null) {
      throw new IOException(launcher + " has not started a gateway");
    }
  }

  Duration getProcessorTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}

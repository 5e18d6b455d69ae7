package dev.orderpipe.benchmarks.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The working directory's gateway on its own cores, for the duration of one run. */
final class GatewayProcess implements AutoCloseable {
  static final int FIX_PORT = Integer.getInteger("orderpipe.benchmark.port", 9878);
  static final int API_PORT = FIX_PORT + 1;

  private final Process process;

  /** Returns when the gateway is ready. Its log is gateway.log in {@code directory}. */
  GatewayProcess(Path directory, int firstCore, int coreCount, String option) throws IOException {
    Path logFile = directory.resolve("gateway.log");
    // Growing a store costs more than overwriting it.
    if (Files.exists(directory.resolve("fix-sessions"))) {
      FileTrees.deleteTree(directory.resolve("fix-sessions"));
    }
    String cores = firstCore + "-" + (firstCore + coreCount - 1);
    process =
        new ProcessBuilder(
                "taskset",
                "-c",
                cores,
                "./orderpipe",
                "gateway",
                directory.toString(),
                "--id=1",
                "--http-port=" + API_PORT,
                option)
            .redirectError(logFile.toFile())
            .start();
    if (process.inputReader(UTF_8).readLine() == null) {
      throw new IOException("the gateway has not started: " + Files.readString(logFile));
    }
  }

  Duration getProcessorTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  /** Omits the page cache of mapped files, which the kernel can reclaim. */
  long readResidentMib() throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
            .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum()
        >> 10;
  }

  @Override
  public void close() {
    Signals.killProcess(process);
  }
}

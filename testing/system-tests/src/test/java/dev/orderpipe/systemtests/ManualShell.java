package dev.orderpipe.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.process.JavaCommands;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.supervisor.support.Signals;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One bash process that runs commands of the manual in a temporary directory. Its {@code
 * ./orderpipe} runs the classes under test, and replaces the default ports by free ones.
 */
final class ManualShell implements AutoCloseable {
  private static final String DEFAULT_HTTP_ADDRESS = "127.0.0.1:8080";

  /** For a primary, and for the standby or the child of a split that follows its ports. */
  private static final int CLUSTER_PORT_COUNT = 2 * ClusterFixture.PORT_COUNT;

  private final Path directory;
  private final int httpPort = PortReservations.reservePorts(1);
  private final Process process;
  private final Writer input;
  private int commandCount;

  ManualShell(Path directory) throws IOException {
    this.directory = directory;
    ProcessBuilder tool = JavaCommands.createToolCommand(List.of());
    Path launcher = directory.resolve("orderpipe");
    Files.writeString(
        launcher,
        """
        #!/usr/bin/env bash
        case $1 in
          init) set -- "$@" --base-port=%d ;;
          gateway) set -- "$@" --http-port=%d --fix-port=0 --warm-up=0 ;;
        esac
        exec '%s' "$@"
        """
            .formatted(
                PortReservations.reservePorts(CLUSTER_PORT_COUNT),
                httpPort,
                String.join("' '", tool.command())));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    process =
        tool.command("bash")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("bash.log").toFile())
            .start();
    input = process.outputWriter(UTF_8);
  }

  /** Requires that each command of {@code page} succeeds, with the output that the page shows. */
  void runCommands(ManualPage page) throws IOException {
    List<ManualPage.Command> commands = page.listCommands();
    assertThat(commands).isNotEmpty();
    for (ManualPage.Command command : commands) {
      String output = runCommand(command.text());
      if (command.expectedLines().isEmpty()) {
        // A rejected request exits with 0, but a page must not hide one.
        assertThat(output).as(command.text()).doesNotContain("outcome=rejected");
      } else {
        assertThat(output.strip()).as(command.text()).matches(toPattern(command.expectedLines()));
      }
    }
  }

  /** Requires the exit code 0, and returns the standard output. */
  String runCommand(String command) throws IOException {
    String name = "command-" + commandCount++;
    input.write(
        """
        { %s
        } </dev/null >%2$s.out 2>%2$s.err; echo $? >%2$s.tmp; mv %2$s.tmp %2$s.exit
        """
            .formatted(command.replace(DEFAULT_HTTP_ADDRESS, "127.0.0.1:" + httpPort), name));
    input.flush();
    Path exitCodeFile = directory.resolve(name + ".exit");
    Polling.waitUntil(
        CommandProcess.TIMEOUT, () -> Files.exists(exitCodeFile) || !process.isAlive());
    assertThat(exitCodeFile).as("%s%n%s", command, readFile("bash.log")).exists();
    String output = readFile(name + ".out");
    assertThat(readFile(name + ".exit").strip())
        .as("the exit code of %s%n%s%s", command, output, readFile(name + ".err"))
        .isEqualTo("0");
    return output;
  }

  ClusterFixture getCluster(String name) {
    return new ClusterFixture(directory, new ClusterDirectory(directory.resolve(name)));
  }

  private String readFile(String name) throws IOException {
    return Files.readString(directory.resolve(name));
  }

  private static String toPattern(List<String> expectedLines) {
    return Stream.of(String.join("\n", expectedLines).split("\\.\\.\\.", -1))
        .map(Pattern::quote)
        .collect(joining(".*"));
  }

  /** Ends the shell, its background jobs, and every cluster that it has created. */
  @Override
  public void close() throws IOException {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    Signals.killProcess(process);
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        if (Files.exists(new ClusterDirectory(path).getConfigFile())
            && Files.exists(path.resolve("keys"))) {
          getCluster(path.getFileName().toString()).stopProcesses();
        }
      }
    }
  }
}

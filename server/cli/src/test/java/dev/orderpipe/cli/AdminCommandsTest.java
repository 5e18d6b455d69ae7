package dev.orderpipe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.supervisor.PortReservations;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands and errors that need no running node. */
class AdminCommandsTest {
  private record Result(int exitCode, String output) {}

  @TempDir private Path directory;
  private final int basePort = PortReservations.reservePorts(NodeId.COUNT);

  @Test
  void everyCommandHasHelp() {
    assertThat(Main.createCommandLine().getSubcommands().keySet())
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThat(execute(name, "--help").output()).contains("Usage: orderpipe " + name));
  }

  @Test
  void initAndFormatNeverOverwriteACluster() throws IOException {
    initializeCluster();
    String config = Files.readString(directory.resolve("cluster.toml"));
    assertFailure("init", 1, "already holds a cluster");
    assertFailure("format --host 127.0.0.1", 1, "sequencer-1 is not empty");
    assertThat(directory.resolve("cluster.toml")).hasContent(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          init --hosts 127.0.0.1,127.0.0.2 | hosts must list 1 machine, or at least 3
          init --base-port 65530           | port must be between 1 and 65535
          init --accounts 0                | accounts must be between 1 and
          init --accounts 1000000000       | 1,000,000,000 accounts need
          init --gateways 1001             | gateways must be between 1 and 1000
          init --partitions many           | Invalid value for option '--partitions'
          up                               | create a cluster with: orderpipe init
          down                             | is not a cluster directory
          statsu                           | Did you mean: orderpipe status
          """)
  void rejectsBadArguments(String commandLine, String expectedMessage) throws IOException {
    assertFailure(commandLine, 2, expectedMessage);
  }

  @Test
  void rejectsAnArgumentThatTheLocaleCouldNotDecode() throws IOException {
    initializeCluster();
    assertFailure(
        "kill-switch engage --firm --cause St" + Character.toString(0xFFFD) + "rung",
        2,
        "not valid text");
  }

  @Test
  void rejectsUnknownNodesAndHosts() throws IOException {
    initializeCluster();
    assertFailure("node risk-4", 2, "unknown node \"risk-4\"");
    assertFailure("up --host 127.0.0.9 --no-restart", 2, "this machine has no node");
    assertFailure("replace risk-4 --host 127.0.0.9", 2, "unknown node");
    assertFailure("up --host 192.0.2.1", 2, "one has a loopback address");
    assertFailure("replace risk-1 --host ::1", 2, "one has IPv4 and the other IPv6");
  }

  @Test
  void reportsAnInvalidConfigurationButStillStops() throws IOException {
    Files.writeString(directory.resolve("cluster.toml"), "acounts = 5\n");
    assertFailure("up", 2, "cluster.toml, line 1: unknown key \"acounts\"");
    assertThat(runCommand("down").exitCode()).isZero();
  }

  @Test
  void startsNothingIfAPortIsInUse() throws IOException {
    initializeCluster();
    try (DatagramChannel channel = DatagramChannel.open()) {
      channel.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), basePort + 11));
      assertFailure("up", 1, "reply-3 cannot listen on 127.0.0.1:" + (basePort + 11));
    }
  }

  @Test
  void startsNothingIfADataDirectoryIsInUse() throws IOException {
    initializeCluster();
    try (FileDisk _ = new FileDisk(directory.resolve("data/risk-2"))) {
      assertFailure("up", 1, "data/risk-2 is in use");
    }
  }

  @Test
  void ignoresThePidFileOfADeadProcess() throws IOException {
    initializeCluster();
    Path pidFile = Files.createDirectories(directory.resolve("run")).resolve("risk-1.pid");
    Files.writeString(pidFile, ProcessHandle.current().pid() + "\nBACKGROUND\n");
    assertThat(runCommand("down").output()).contains("Stopped 0 processes");
  }

  private void initializeCluster() {
    assertThat(runCommand("init --base-port " + basePort).exitCode()).isZero();
  }

  /** Also asserts that the command creates and deletes no file. */
  private void assertFailure(String commandLine, int exitCode, String message) throws IOException {
    List<Path> files = FileTrees.listTree(directory);
    Result result = runCommand(commandLine);
    assertThat(result.output()).startsWith("error: ").contains(message).doesNotContain("Exception");
    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(FileTrees.listTree(directory)).isEqualTo(files);
  }

  private Result runCommand(String commandLine) {
    List<String> arguments = new ArrayList<>(List.of(commandLine.split(" ")));
    arguments.add(1, directory.toString());
    return execute(arguments.toArray(String[]::new));
  }

  private static Result execute(String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    return new Result(exitCode, output.toString());
  }
}

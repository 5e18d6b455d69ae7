package dev.orderpipe.benchmarks.aeron;

import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The member processes and their temporary files, which are removed when this process exits. */
final class PeerCluster {
  private final Path dataDirectory = Files.createTempDirectory("aeron-peer-");
  private final Path sharedMemoryDirectory =
      Files.createTempDirectory(Path.of("/dev/shm"), "aeron-peer-");
  private final List<Process> members = new CopyOnWriteArrayList<>();

  /** Starts the members with this process's JVM options and {@code arguments}. */
  PeerCluster(List<String> arguments, @Nullable String launcher) throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::removeCluster));
    for (int memberId = 0; memberId < AeronEndpoints.MEMBER_COUNT; memberId++) {
      members.add(startMember(memberId, arguments, launcher));
    }
  }

  String getAeronDirectory(String processName) {
    return sharedMemoryDirectory.resolve(processName).toString();
  }

  void killMember(int memberId) {
    killProcessTree(members.get(memberId));
  }

  private static void killProcessTree(Process member) {
    member.descendants().forEach(ProcessHandle::destroyForcibly);
    member.destroyForcibly();
  }

  private Process startMember(int memberIndex, List<String> arguments, @Nullable String launcher)
      throws IOException {
    List<String> command = new ArrayList<>();
    String memberId = Integer.toString(memberIndex);
    if (launcher != null) {
      command.addAll(
          List.of("bash", "-c", launcher + " " + (memberIndex + 1) + " \"$@\"", "member"));
    }
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Member.class.getName()));
    command.addAll(
        List.of(memberId, dataDirectory.resolve(memberId).toString(), getAeronDirectory(memberId)));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .inheritIO()
        .redirectInput(ProcessBuilder.Redirect.PIPE)
        .start();
  }

  private void removeCluster() {
    members.forEach(PeerCluster::killProcessTree);
    members.forEach(member -> member.onExit().join());
    try {
      FileTrees.deleteTree(dataDirectory);
      FileTrees.deleteTree(sharedMemoryDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

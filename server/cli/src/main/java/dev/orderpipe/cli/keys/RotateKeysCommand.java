package dev.orderpipe.cli.keys;

import dev.orderpipe.node.keys.KeyRotation;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code rotate-keys} command. */
@Command(
    name = "rotate-keys",
    description = {
      "Replace all keys on all machines, while the cluster runs. It needs node.key.",
      "Running gateways and subscribers fetch their new keys. It is safe to repeat."
    })
public final class RotateKeysCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private KeyCommands commands;

  @Option(
      names = "--cause",
      paramLabel = "TEXT",
      defaultValue = "rotation",
      description = "Why; recorded in the log.")
  private String cause;

  @Option(
      names = "--force",
      description = "Retire the old keys although a machine is down or a client still uses one.")
  private boolean force;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = commands.getDirectory();
    ClusterConfig config = directory.readConfig();
    // A copy of the directory for another machine has no data of this host's nodes.
    Predicate<InetAddress> usesLocalFile =
        host ->
            Ports.isLocal(host)
                && config.getNodesOn(host).stream()
                    .anyMatch(node -> Files.exists(directory.getDataDirectory(node)));
    PrintWriter output = spec.commandLine().getOut();
    commands.runProcedure(
        directory.getKeyFiles().readNodeKey(),
        cause,
        connection ->
            new KeyRotation(connection, usesLocalFile, output::println).rotateKeys(force));
    return 0;
  }
}

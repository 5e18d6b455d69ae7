package dev.orderpipe.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.cli.support.DirectoryParameter;
import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.operator.ClusterVersions;
import dev.orderpipe.supervisor.operator.OperatorException;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code activate-version} command. */
@Command(
    name = "activate-version",
    description = {
      "Switch to the newest version that all nodes support, while the cluster runs.",
      "Afterwards a build without that version refuses to start."
    })
public final class ActivateVersionCommand implements Callable<Integer> {
  private static final Duration ACTIVATION_TIMEOUT = Duration.ofSeconds(10);

  @Spec private CommandSpec spec;
  @Mixin private DirectoryParameter directory;

  @Option(
      names = "--cause",
      paramLabel = "TEXT",
      defaultValue = "upgrade",
      description = "Recorded in the log, with the user's name.")
  private String cause;

  @Override
  public Integer call() throws IOException {
    Cluster cluster = Cluster.open(directory.getDirectory()).withCurrentSplits();
    ClusterVersions versions;
    try {
      versions = ClusterVersions.fromStatus(cluster.queryStatus());
    } catch (OperatorException e) {
      throw CommandException.forFailure("nothing was activated: " + requireNonNull(e.getMessage()));
    }
    int version = versions.newestVersion();
    if (version > versions.activeVersion()) {
      activateVersion(cluster, version);
      spec.commandLine().getOut().println("Version " + version + " is active.");
    } else if (versions.limitingNodes().isEmpty()) {
      spec.commandLine()
          .getOut()
          .println("Version " + version + " is already active, and no node supports a newer one.");
    } else {
      throw CommandException.forFailure(
          "version %d stays active, because these nodes support no newer one: %s. Restart them with the new build"
              .formatted(version, String.join(", ", versions.limitingNodes())));
    }
    return 0;
  }

  private void activateVersion(Cluster cluster, int version) throws IOException {
    Request command;
    try {
      command = new Request().setActivateVersion(version, System.getProperty("user.name"), cause);
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(e);
    }
    ClusterAccess access = ClusterAccess.readOperator(cluster.directory().path());
    try (GatewayClient client = GatewayClient.connect(access, GatewaySettings.DEFAULT)) {
      // A leader may decline a command that was accepted, so only the nodes' status is a proof.
      var _ = client.submitToAllPartitions(command).join();
    }
    Polling.Condition isActive =
        () ->
            cluster.queryStatus().nodes().stream()
                .allMatch(
                    node -> node.report() != null && node.report().getActiveVersion() >= version);
    if (!Polling.waitUntil(ACTIVATION_TIMEOUT, isActive)) {
      throw CommandException.forFailure(
          "not every node confirms version %d. A partition activates it only while all its nodes run; it is safe to repeat the command"
              .formatted(version));
    }
  }
}

package dev.orderpipe.supervisor.process;

import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node that a {@link Supervisor} keeps running. Thread-safe. */
final class SupervisedNode {
  private static final Logger LOG = LoggerFactory.getLogger(SupervisedNode.class);

  private final RestartBackoff backoff = new RestartBackoff();
  private final Cluster cluster;
  private final NodeConfig node;
  private @Nullable ChildProcess child;
  private boolean supervisionEnded;

  SupervisedNode(Cluster cluster, NodeConfig node) {
    this.cluster = cluster;
    this.node = node;
  }

  /** Evaluates {@code isAssigned} last, because a node may have exited on being fenced. */
  synchronized void startIfStopped(BooleanSupplier isAssigned) {
    try {
      if (supervisionEnded
          || isRunning()
          || hasExitedAsFenced()
          || !backoff.tryRestart(System.nanoTime())
          || !isAssigned.getAsBoolean()) {
        return;
      }
      ChildProcess exited = child;
      child = null;
      LOG.warn(
          "Starting a node: {}",
          exited == null ? node.name() + " is not running" : exited.describeExit());
      ForeignData.renameDirectory(cluster, node);
      child =
          ChildProcess.startNode(
              cluster, node, LaunchMode.BACKGROUND, ChildNodeMain.class, Map.of());
    } catch (IOException e) {
      LOG.error("Cannot start {}: {}", node.name(), e.toString());
    }
  }

  /** Kills a child that does not own its PID file yet, because {@code down} could not find it. */
  synchronized void endSupervision() {
    supervisionEnded = true;
    try {
      long ownerPid = cluster.getPidFile(node).findOwner().map(PidFile.Owner::pid).orElse(0L);
      if (child != null && child.process().pid() != ownerPid) {
        child.process().destroyForcibly();
      }
    } catch (IOException e) {
      LOG.error("Cannot read the PID file of {}: {}", node.name(), e.toString());
    }
  }

  private boolean isRunning() throws IOException {
    return (child != null && child.process().isAlive()) || cluster.getPidFile(node).isOwned();
  }

  /** A fenced node with a full disk leaves no table that names its successor. */
  private boolean hasExitedAsFenced() {
    return child != null
        && !child.process().isAlive()
        && child.process().exitValue() == CommandException.FENCED;
  }
}

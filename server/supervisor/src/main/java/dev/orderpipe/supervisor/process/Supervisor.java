package dev.orderpipe.supervisor.process;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.disk.FileDisk;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.node.slot.HostAgent;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.supervisor.Cluster;
import dev.orderpipe.supervisor.LaunchMode;
import dev.orderpipe.supervisor.PidFile;
import dev.orderpipe.supervisor.split.SplitWatcher;
import dev.orderpipe.supervisor.storage.PublicFiles;
import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Logging;
import dev.orderpipe.tuning.HostInspector;
import dev.orderpipe.tuning.HostMemory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Starts the nodes that are assigned to one host, and restarts them when they exit. It observes
 * their PID files, so it also covers nodes that it did not start, and the nodes keep running if it
 * dies.
 */
public final class Supervisor {
  static final String NAME_PREFIX = "supervisor-";

  private final Cluster cluster;
  private final InetAddress host;

  public Supervisor(Cluster cluster, InetAddress host) {
    this.cluster = cluster;
    this.host = host;
  }

  /** Runs until the PID file is deleted. Fails if the host has a supervisor. */
  public void superviseNodes() throws IOException {
    Optional<Closeable> lock = getPidFile().tryAcquire(LaunchMode.BACKGROUND);
    if (lock.isEmpty()) {
      throw CommandException.forFailure(
          getName() + " is already running; 'orderpipe down' stops it");
    }
    Logging.logEventsToFile(cluster.getLogFile(getName()));
    cluster.directory().getKeyFiles().addMissingFeedKey();
    cluster.syncConfiguration();
    PublicFiles.revokeAccess(cluster.directory());
    KeySource key = cluster.directory().getKeyFiles().readNodeKey();
    try (Closeable _ = lock.get();
        FileDisk disk = new FileDisk(cluster.directory().getDataRoot().resolve(getName()));
        SystemEnvironment environment = new SystemEnvironment(PollingSettings.PORTABLE)) {
      HostMemory memory = JavaCommands.predictNodeMemory(cluster.config());
      HostAgent agent = new HostAgent(cluster.config(), host, memory, key, environment, disk);
      agent.measureLoad(HostInspector::readProcessorLoad, HostInspector.THIS_HOST.coreCount());
      SupervisionLoop loop =
          new SupervisionLoop(cluster.directory(), agent, new SplitWatcher(cluster)::getNodeConfig);
      Runtime.getRuntime().addShutdownHook(new Thread(loop::endSupervision));
      while (Files.exists(getPidFile().path())) {
        environment.runCycle(loop);
      }
    }
  }

  PidFile getPidFile() {
    return PidFile.of(cluster.directory(), getName());
  }

  InetSocketAddress getAddress() {
    return HostAgent.getListenAddress(cluster.config(), host);
  }

  ChildProcess startProcess(boolean sharesSession, Map<String, String> variables)
      throws IOException {
    List<String> arguments = ChildSupervisorMain.createArguments(cluster.directory(), host);
    return ChildProcess.start(
        cluster.directory(),
        getName(),
        JavaCommands.createToolCommand(ChildSupervisorMain.class.getName(), arguments),
        sharesSession,
        variables);
  }

  String getName() {
    return NAME_PREFIX + host.getHostAddress();
  }
}

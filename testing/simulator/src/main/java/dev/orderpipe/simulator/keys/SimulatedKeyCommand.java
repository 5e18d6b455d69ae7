package dev.orderpipe.simulator.keys;

import dev.orderpipe.node.keys.KeyConnection;
import dev.orderpipe.node.keys.KeyProcedureException;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a production procedure about keys, in a new process after each crash or failure. */
public final class SimulatedKeyCommand {
  public static final String PROCESS_NAME = "key-command";

  private static final Logger LOG = LoggerFactory.getLogger(SimulatedKeyCommand.class);
  private static final int MAX_ATTEMPT_COUNT = 20;

  public interface Procedure<T> {
    T runProcedure(KeyConnection connection) throws IOException;
  }

  /** Unwinds the procedure of a crashed process. */
  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;

  private @Nullable SimulatedProcess process;

  public SimulatedKeyCommand(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
  }

  public Optional<SimulatedProcess> findProcess() {
    return Optional.ofNullable(process).filter(SimulatedProcess::isAlive);
  }

  /**
   * Each attempt uses the key file of one of {@code hosts}, as an operator who moves around would.
   */
  public <T> T runUntilSuccess(List<InetAddress> hosts, Procedure<T> procedure) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try {
        return runOnce(hosts.get(attempt % hosts.size()), procedure);
      } catch (Crash | KeyProcedureException e) {
        LOG.info("The command ended: {}", e.toString());
        cluster.getCounts().countEvent("simulator_repeated_key_commands_total");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new CheckFailure(
        SimulatedKeyCommand.class, "the command failed " + MAX_ATTEMPT_COUNT + " times");
  }

  private <T> T runOnce(InetAddress host, Procedure<T> procedure) throws IOException {
    SimulatedProcess started = simulation.createProcess(PROCESS_NAME);
    process = started;
    try (KeyConnection connection =
        new KeyConnection(
            started,
            cluster.createAccess(Principals.OPERATOR),
            cluster.getKeys().getNodeKey(host).openKeyring(Principals.NODES),
            new KeyConnection.Origin("simulator", "keys"),
            (_, condition) -> runUntil(started, condition))) {
      started.start(connection);
      return procedure.runProcedure(connection);
    } finally {
      started.crash();
    }
  }

  private void runUntil(SimulatedProcess running, BooleanSupplier condition) {
    BooleanSupplier isDone =
        () -> {
          if (!running.isAlive()) {
            throw new Crash();
          }
          return !running.isPaused() && condition.getAsBoolean();
        };
    // The condition takes longer than most events.
    while (!isDone.getAsBoolean()) {
      simulation.runFor(Duration.ofMillis(2));
    }
  }
}

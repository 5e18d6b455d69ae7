package dev.orderpipe.simulator;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.node.keys.KeyHolders;
import dev.orderpipe.node.keys.KeyHolders.Holder;
import dev.orderpipe.node.keys.KeyRotation;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.cluster.ClusterSpec;
import dev.orderpipe.simulator.cluster.Draws;
import dev.orderpipe.simulator.cluster.ProgressChecker;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedHost;
import dev.orderpipe.simulator.cluster.SimulatedKeys;
import dev.orderpipe.simulator.keys.KeyFaults;
import dev.orderpipe.simulator.keys.KeyHolderClient;
import dev.orderpipe.simulator.keys.SimulatedKeyCommand;
import dev.orderpipe.simulator.site.SimulatedSite;
import dev.orderpipe.simulator.site.SimulatedSite.Template;
import dev.orderpipe.simulator.site.SiteFaults.Target;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Revokes a gateway or an operator, rotates all keys once or twice, and issues the holder a new
 * key, under the checked load. Each machine and each client has its own key file, and no client
 * restarts. Without faults, no request may be refused or wait long.
 */
final class KeyScenario implements Scenario {
  private static final Duration MAX_DELAY = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final long STANDBY_VIEW_OFFSET = 1L << 32;
  private static final int MAX_FAULTS_PER_PROCEDURE = 6;

  private final boolean hasFaults;
  private final boolean hasStandby;

  private ClusterSpec spec = ClusterSpec.createDefault();

  KeyScenario(boolean hasFaults, boolean hasStandby) {
    this.hasFaults = hasFaults;
    this.hasStandby = hasStandby;
  }

  @Override
  public SimulatedCluster createCluster(Simulation simulation) throws IOException {
    spec = hasFaults ? spec.withTinySettings(simulation.createRandom()) : spec;
    return new SimulatedCluster(
        simulation,
        spec,
        GatewaySettings.DEFAULT,
        Scenario.drawLoadPlan(simulation.createRandom(), /* rate= */ 200));
  }

  @Override
  public void injectFaults(SimulatedCluster cluster) {
    new Run(cluster).runProcedures();
  }

  private final class Run {
    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final ProgressChecker progress;
    private final SimulatedKeyCommand command;
    private final List<InetAddress> hosts;
    private final Optional<SimulatedSite> standby;
    private final KeyFaults faults;

    Run(SimulatedCluster cluster) {
      this.cluster = cluster;
      simulation = cluster.getSimulation();
      random = simulation.createRandom();
      progress = new ProgressChecker(cluster);
      command = new SimulatedKeyCommand(cluster);
      hosts = cluster.getHosts().stream().map(SimulatedHost::getAddress).toList();
      standby = hasStandby ? Optional.of(startStandby()) : Optional.empty();
      faults = new KeyFaults(cluster, command, standby.map(Target::listTargets).orElse(List.of()));
    }

    void runProcedures() {
      progress.awaitFullMembership();
      if (!hasFaults) {
        cluster.getProber().getDelayChecker().setLimit(MAX_DELAY);
      }
      int unusedGatewayId = cluster.getConfig().gatewayCount() + 1;
      Holder holder =
          random.nextBoolean() ? Holder.ofOperator("alice") : Holder.ofPrincipal(unusedGatewayId);
      KeyHolderClient revoked = startHolder("revoked", holder);
      long revocationSequence = revokeKey(holder, revoked);
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        rotateKeys();
      }
      KeyHolderClient successor = startHolder("successor", holder);
      checkRetiredKeys(unusedGatewayId + 1);
      // Only the successor may have used the ID since the revocation.
      check(
          revoked.getLastSequence() <= revocationSequence,
          "the revoked key reached sequence number "
              + revoked.getLastSequence()
              + " after "
              + revocationSequence);
      check(revoked.getKeys().getNewestGeneration() == 0, "the revoked holder has a new key");
      revoked.getProcess().crash();
      successor.getProcess().crash();
      awaitCatchUp();
      cluster.getProber().getDelayChecker().clearLimit();
    }

    private KeyHolderClient startHolder(String name, Holder holder) {
      KeyChange issued =
          runProcedure(connection -> new KeyHolders(connection).issueKey(holder)).change();
      KeyHolderClient client =
          new KeyHolderClient(
              cluster, name, readNodeKeys().deriveBundle(issued.principal(), issued.number()));
      long sequence = getLastSequence();
      progress.awaitCondition(
          name + " gets answers", () -> client.getLastSequence() > sequence, TIMEOUT);
      return client;
    }

    /**
     * Returns the sequence number of the first revocation, which a crashed attempt may have logged.
     */
    private long revokeKey(Holder holder, KeyHolderClient client) {
      runProcedure(connection -> new KeyHolders(connection).revokeKey(holder));
      progress.awaitCondition(
          "the holder learns of its revocation", client::knowsRevocation, TIMEOUT);
      cluster.getCounts().countEvent("simulator_revocations_total");
      return cluster
          .getCheckers()
          .getFirst()
          .getLogChecker()
          .getKeyChecker()
          .getRevocationSequence(client.getKeys().principal());
    }

    private void rotateKeys() {
      int previous = readNodeKeys().getNewestGeneration();
      runProcedure(
          connection -> {
            new KeyRotation(
                    connection,
                    _ -> false,
                    // The wait for the clients follows the activation.
                    step ->
                        faults.scheduleFaults(
                            Duration.ofMillis(step.startsWith("Activated") ? 3500 : 30)))
                .rotateKeys(/* force= */ false);
            return true;
          });
      KeyBundle expected = readNodeKeys();
      check(
          expected.keys().size() == 1 && expected.getNewestGeneration() > previous,
          "a rotation has left the generations " + expected.keys().keySet());
      progress.awaitCondition(
          "each machine has only the new key",
          () ->
              cluster.getKeys().getNodeKeys().stream()
                  .allMatch(file -> file.readKeys().keys().equals(expected.keys())),
          TIMEOUT);
      cluster.getCounts().countEvent("simulator_rotations_total");
    }

    /** Copies of the first keys, of holders that are not revoked, must get no answer. */
    private void checkRetiredKeys(int gatewayId) {
      KeyBundle initial = cluster.getKeys().getInitialKeys();
      List<KeyHolderClient> clients =
          List.of(
              new KeyHolderClient(cluster, "old-gateway", initial.deriveBundle(gatewayId, 0)),
              new KeyHolderClient(
                  cluster, "old-operator", initial.deriveBundle(Principals.OPERATOR, 0)));
      simulation.runFor(Duration.ofSeconds(1));
      for (KeyHolderClient client : clients) {
        client.getProcess().crash();
        check(
            client.getLastSequence() == 0 && client.getKeys().getNewestGeneration() == 0,
            client.getProcess().getName() + " got an answer");
      }
    }

    private <T> T runProcedure(SimulatedKeyCommand.Procedure<T> procedure) {
      faults.setMaxFaultCount(hasFaults ? MAX_FAULTS_PER_PROCEDURE : 0);
      T result =
          command.runUntilSuccess(
              hosts,
              connection -> {
                faults.scheduleFaults(Duration.ofMillis(Draws.drawLogUniform(random, 5, 1500)));
                return procedure.runProcedure(connection);
              });
      faults.awaitEnd();
      awaitCatchUp();
      return result;
    }

    /** Returns the union of all machines' files. */
    private KeyBundle readNodeKeys() {
      return cluster.getKeys().getNodeKeys().stream()
          .map(SimulatedKeys.SimulatedKeyFile::readKeys)
          .reduce(KeyBundle::merge)
          .orElseThrow();
    }

    private void awaitCatchUp() {
      long sequence = getLastSequence();
      standby.ifPresent(
          site ->
              progress.awaitCondition(
                  "the standby has applied " + sequence, () -> site.hasApplied(sequence), TIMEOUT));
      progress.awaitFullMembership();
    }

    private long getLastSequence() {
      return cluster.getCheckers().getFirst().getLogChecker().getLastSequence();
    }

    private SimulatedSite startStandby() {
      Template template =
          new Template(
              simulation,
              cluster.getNodeKey(),
              spec.settingsByPartition().getFirst(),
              cluster.getKeys()::getNodeKey);
      try {
        SimulatedSite site =
            SimulatedSite.createStandby(
                template,
                cluster.getConfig(),
                SimulatedSite.createConfig(cluster.getConfig(), 1),
                node -> cluster.getCheckers().getFirst().createHooks(node, STANDBY_VIEW_OFFSET));
        site.startAll();
        return site;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void check(boolean condition, String failure) {
    if (!condition) {
      throw new CheckFailure(KeyScenario.class, failure);
    }
  }
}

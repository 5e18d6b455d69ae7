package dev.orderpipe.simulator.site;

import dev.orderpipe.node.site.SiteOperation;
import dev.orderpipe.node.site.SiteOperation.Plan;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.simulator.check.CheckFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Runs the production {@link SiteOperation}s, each in a new process. */
public record SiteOperator(Simulation simulation, Key nodeKey) {
  /** Exceeds a rewind after two timeouts of a checkpoint. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Returns the leader's status that met the goal. */
  public Status runPlan(ClusterConfig site, Plan plan) {
    return runPlanUntil(site, plan, () -> false).findStatus(0).orElseThrow();
  }

  /** Kills the command as soon as {@code interruption} holds. */
  public SiteOperation runPlanUntil(ClusterConfig site, Plan plan, BooleanSupplier interruption) {
    SimulatedProcess process = simulation.createProcess("site-operator");
    try {
      SiteOperation operation =
          new SiteOperation(process, site, nodeKey.deriveClientKey(Principals.OPERATOR), plan);
      process.start(operation);
      if (!simulation.runUntil(
          () -> operation.isFinished() || interruption.getAsBoolean(), TIMEOUT)) {
        throw new CheckFailure(
            SiteOperator.class,
            plan.action()
                + " at site "
                + site.site()
                + " has not met its goal: "
                + operation.findStatus(0));
      }
      return operation;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      process.crash();
    }
  }

  /** Returns once {@code site} is a working primary. */
  public Status awaitPrimary(ClusterConfig site) {
    return runPlan(
        site, Plan.waitUntil(status -> status.getRole() == SiteRole.PRIMARY && status.available()));
  }
}

package dev.orderpipe.simulator.cluster;

import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.node.status.ReportContent;
import dev.orderpipe.node.status.RestartStep;
import dev.orderpipe.node.status.StatusQuery;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The commands of an operator whose tools have version 1. Each runs in a new process. */
public final class SimulatedOperator {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final SimulatedCluster cluster;
  private final ProgressChecker progress;
  private int processCount;
  private @Nullable Reason reason;

  public SimulatedOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    progress = new ProgressChecker(cluster);
  }

  /** Returns the reason of the request's result. {@code onSent} runs before it has one. */
  public Reason submitRequest(Request request, Runnable onSent) {
    SimulatedProcess process = createProcess();
    try {
      Gateway gateway =
          new Gateway(
              process,
              cluster.createAccess(Principals.OPERATOR),
              GatewaySettings.DEFAULT,
              (_, result) -> reason = result.getReason());
      process.start(gateway);
      progress.awaitCondition("the operator has a session", gateway::isAvailable, TIMEOUT);
      reason = gateway.submit(request, 0);
      process.wakeUp();
      onSent.run();
      progress.awaitCondition("the operator has a result", () -> reason != null, TIMEOUT);
      return Objects.requireNonNull(reason);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      process.crash();
    }
  }

  /** Returns once a peer of {@code sequencer} leads. */
  public void handOverLeadership(SimulatedNode sequencer) {
    SimulatedProcess process = createProcess();
    try {
      process.start(
          new StatusQuery(
              process,
              cluster.getConfig(),
              cluster.getKeys().getClientKey(Principals.OPERATOR),
              List.of(sequencer.getConfig()),
              new ReportContent(
                  /* includeMetrics= */ false, Duration.ZERO, RestartStep.HAND_OVER)));
      progress.awaitCondition(
          "a peer of " + sequencer + " leads",
          () -> cluster.findLeader(0).filter(leader -> !leader.equals(sequencer)).isPresent(),
          TIMEOUT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      process.crash();
    }
  }

  private SimulatedProcess createProcess() {
    return cluster.getSimulation().createProcess("operator-" + ++processCount);
  }
}

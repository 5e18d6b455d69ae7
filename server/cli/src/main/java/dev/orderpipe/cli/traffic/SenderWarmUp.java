package dev.orderpipe.cli.traffic;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.node.ToolWarmUp;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.generator.Storms;
import dev.orderpipe.workload.generator.Traffic;
import dev.orderpipe.workload.load.LoadPlan;
import dev.orderpipe.workload.load.LoadRun;
import dev.orderpipe.workload.load.LoadScope;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;

/** Compiles the gateway library and the load generator, without a request to the real cluster. */
public final class SenderWarmUp {
  private static final Phase LOAD = new Phase(15_000, 3);
  private static final int STORM_CYCLE_LENGTH = 1000;

  private SenderWarmUp() {}

  public static void warmUpProcess(ClusterConfig model) throws IOException {
    warmUpProcess(model, Traffic.STANDARD, /* sharesSockets= */ true);
  }

  /** Prepares for a load with {@code traffic}, whose storms it repeats in short cycles. */
  static void warmUpProcess(ClusterConfig model, Traffic traffic, boolean sharesSockets)
      throws IOException {
    Storms storms = traffic.storms();
    Traffic privateTraffic =
        storms.percent() == 0
            ? traffic
            : traffic.withStorms(new Storms(storms.kind(), storms.percent(), STORM_CYCLE_LENGTH));
    LoadPlan plan =
        LoadPlan.of(/* seed= */ 1, privateTraffic, /* warmUpSeconds= */ 0, LOAD)
            .withSharedSockets(sharesSockets);
    ToolWarmUp.warmUpProcess(model, directory -> sendLoad(directory, plan));
  }

  private static void sendLoad(ClusterDirectory directory, LoadPlan plan) throws IOException {
    ClusterConfig config = directory.readConfig();
    LoadScope scope =
        new LoadScope(
            new Range(1, config.gatewayCount()),
            new Range(1, (int) config.accountCount()),
            /* threadCount= */ 1);
    new LoadRun(directory, plan, scope, new ProgressPrinter(new PrintWriter(Writer.nullWriter())))
        .execute();
  }
}

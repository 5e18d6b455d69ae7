package dev.orderpipe.cli.traffic;

import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.node.ToolWarmUp;
import dev.orderpipe.workload.generator.Phase;
import dev.orderpipe.workload.generator.Range;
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

  private SenderWarmUp() {}

  public static void warmUpProcess(ClusterConfig model) throws IOException {
    ToolWarmUp.warmUpProcess(model, SenderWarmUp::sendLoad);
  }

  private static void sendLoad(ClusterDirectory directory) throws IOException {
    ClusterConfig config = directory.readConfig();
    LoadPlan plan =
        LoadPlan.of(/* seed= */ 1, Traffic.STANDARD, /* warmUpSeconds= */ 0, LOAD)
            .withSharedSockets(true);
    LoadScope scope =
        new LoadScope(
            new Range(1, config.gatewayCount()),
            new Range(1, (int) config.accountCount()),
            /* threadCount= */ 1);
    new LoadRun(directory, plan, scope, new ProgressPrinter(new PrintWriter(Writer.nullWriter())))
        .execute();
  }
}

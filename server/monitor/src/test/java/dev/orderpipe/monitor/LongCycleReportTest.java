package dev.orderpipe.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.LongCycle;
import dev.orderpipe.monitor.LongCycleReport.SlowRequest;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.config.Placement;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LongCycleReportTest {
  @Test
  void separatesTheDelaysDuringEachSecondsSlowestRequestAndListsTheLongestFirst() {
    List<NodeConfig> nodes =
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1))
            .getNodes()
            .subList(0, 2);
    Set<LongCycle> cycles =
        Set.of(
            new LongCycle(101_200_000, LongCycle.Cause.DISK, 2000, 3),
            new LongCycle(101_900_000, LongCycle.Cause.RUN_QUEUE, 22_000, 1),
            new LongCycle(105_000_000, LongCycle.Cause.STEAL, 9000, 1));
    NodeStatus status = new NodeStatus(true, true, true, 1, 1, 0, new TreeMap<>(), List.of(), "");
    NodeReport report = new NodeReport(1, status, new TreeMap<>(), cycles);
    StringWriter text = new StringWriter();

    LongCycleReport cycleReport =
        new LongCycleReport(ClusterStatus.combineReports(nodes, Map.of(nodes.getFirst(), report)));
    cycleReport.addCycles(
        "generator", List.of(new LongCycle(101_503_000, LongCycle.Cause.COLLECTOR, 4000, 1)));
    cycleReport.printRun(
        Instant.ofEpochSecond(100),
        List.of(
            new SlowRequest(Instant.ofEpochMilli(100_500), Duration.ofMillis(1)),
            new SlowRequest(Instant.ofEpochMilli(101_500), Duration.ofMillis(5))),
        new PrintWriter(text));

    assertThat(text.toString())
        .contains(
            "No answer from sequencer-2",
            "1 s  during the slowest request (1.0): none; others: none",
            "2 s  during the slowest request (5.0): generator collector 4.0;"
                + " others: sequencer-1 run_queue 22.0, sequencer-1 disk 2.0 x3")
        .doesNotContain("steal");
  }
}

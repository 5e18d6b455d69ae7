package dev.orderpipe.simulator;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.simulatedio.FuzzInput;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The fuzz target of log, vote, manifest, snapshot, index and decision files. The nodes of one
 * machine at a time get corrupt files under load. Every promise must hold, and they must rejoin.
 */
public final class DataFileFuzzer {
  private static final int MAX_ROUNDS = 3;
  private static final int MAX_CORRUPTIONS_PER_NODE = 7;
  private static final Duration TIME_STEP = Duration.ofMillis(4);

  private final FuzzInput input;
  private final SimulatedCluster cluster;

  private DataFileFuzzer(FuzzInput input, SimulatedCluster cluster) {
    this.input = input;
    this.cluster = cluster;
  }

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] bytes) throws IOException {
    FuzzInput input = new FuzzInput(bytes);
    new SeedRun(input.readChoice(Integer.MAX_VALUE))
        .execute(
            new OverlappingFaultsScenario(
                cluster -> new DataFileFuzzer(input, cluster).runRounds()));
  }

  /** All rounds use one machine, because corruption can stay undetected until a block is read. */
  private void runRounds() {
    List<SimulatedNode> nodes = cluster.getMachine(input.readChoice(NodeId.GROUP_SIZE));
    for (int round = 0; round < MAX_ROUNDS && input.hasRemaining(); round++) {
      List<FileCorrupter> corrupters =
          nodes.stream().map(node -> new FileCorrupter(node.getDataDisk(), input)).toList();
      cluster.getSimulation().runFor(TIME_STEP.multipliedBy(input.readChoice(256)));
      for (int i = 0; i < nodes.size(); i++) {
        restartWithCorruptFiles(nodes.get(i), corrupters.get(i));
      }
    }
  }

  private void restartWithCorruptFiles(SimulatedNode node, FileCorrupter corrupter) {
    if (input.readChoice(2) == 0) {
      node.crash();
    } else {
      node.losePower();
    }
    for (int count = input.readChoice(MAX_CORRUPTIONS_PER_NODE + 1); count > 0; count--) {
      corrupter.corruptFile();
    }
    node.startIfDown();
  }
}

package dev.orderpipe.chaos;

import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeSummary;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.support.CommandException;
import java.util.HashMap;
import java.util.Map;

/** Checks that a group's digest at a sequence number is the same on every node and at all times. */
final class LiveDigestChecker {
  private record Position(int partition, Role role, long sequence) {}

  private record Observation(String nodeName, long digest) {}

  private final Map<Position, Observation> observations = new HashMap<>();

  void checkDigests(ClusterStatus status) {
    for (NodeSummary summary : status.nodes()) {
      summary
          .findStatus()
          .ifPresent(
              report ->
                  report
                      .digests()
                      .forEach(
                          (sequence, digest) -> checkDigest(summary.node(), sequence, digest)));
    }
  }

  private void checkDigest(NodeConfig node, long sequence, long digest) {
    Position position = new Position(node.partition(), node.id().role(), sequence);
    Observation first = observations.putIfAbsent(position, new Observation(node.name(), digest));
    if (first != null && first.digest() != digest) {
      throw CommandException.forFailure(
          "at sequence %d, %s reported digest %016x, but %s reports %016x"
              .formatted(sequence, first.nodeName(), first.digest(), node.name(), digest));
    }
  }
}

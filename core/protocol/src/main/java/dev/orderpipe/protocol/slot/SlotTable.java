package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.NodeId;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The replaced slots of one partition. Every other slot has generation 0 and its address from
 * {@code cluster.toml}. Each replacement in the log raises the version by 1, so committed tables of
 * equal version are equal, and a higher version supersedes a lower one whoever reports it.
 *
 * @param assignments by ascending generation, at most one per slot
 */
public record SlotTable(List<Assignment> assignments) {
  public static final SlotTable INITIAL = new SlotTable(List.of());
  public static final int MAX_ENCODED_BYTES =
      1 + NodeId.COUNT * (1 + Integer.BYTES + SlotFields.ADDRESS_BYTES);

  public SlotTable {
    assignments = List.copyOf(assignments);
  }

  public int getVersion() {
    return assignments.isEmpty() ? 0 : assignments.getLast().generation();
  }

  public int getGeneration(NodeId node) {
    return findAssignment(node).map(Assignment::generation).orElse(0);
  }

  public Optional<Assignment> findAssignment(NodeId node) {
    for (Assignment assignment : assignments) {
      if (assignment.node().index() == node.index()) {
        return Optional.of(assignment);
      }
    }
    return Optional.empty();
  }

  /** Returns the next version, in which {@code node} is at {@code address}. */
  public SlotTable withReplacement(NodeId node, InetSocketAddress address) {
    List<Assignment> next = new ArrayList<>(assignments);
    next.removeIf(assignment -> assignment.node().index() == node.index());
    next.add(new Assignment(node, getVersion() + 1, address));
    return new SlotTable(next);
  }

  /** Replaces each host by the first equal one of {@code namedHosts}, which carries its name. */
  public SlotTable withHostNames(List<InetAddress> namedHosts) {
    return new SlotTable(
        assignments.stream().map(assignment -> addHostName(assignment, namedHosts)).toList());
  }

  public boolean isNewerThan(SlotTable other) {
    return getVersion() > other.getVersion();
  }

  public void writeTo(ByteBuffer output) {
    output.put((byte) assignments.size());
    for (Assignment assignment : assignments) {
      SlotFields.writeNode(assignment.node(), output);
      output.putInt(assignment.generation());
      SlotFields.writeAddress(assignment.address(), output);
    }
  }

  public static SlotTable readFrom(ByteBuffer input) {
    List<Assignment> assignments = new ArrayList<>();
    for (int count = Objects.checkIndex(input.get(), NodeId.COUNT + 1); count > 0; count--) {
      assignments.add(
          new Assignment(
              SlotFields.readNode(input), input.getInt(), SlotFields.readAddress(input)));
    }
    return new SlotTable(assignments);
  }

  private static Assignment addHostName(Assignment assignment, List<InetAddress> namedHosts) {
    InetAddress host = assignment.address().getAddress();
    InetAddress named = namedHosts.stream().filter(host::equals).findFirst().orElse(host);
    return new Assignment(
        assignment.node(),
        assignment.generation(),
        new InetSocketAddress(named, assignment.address().getPort()));
  }
}

package dev.orderpipe.protocol;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * One of a partition's 12 fixed slots. {@code replicaIndex} is 0 to 2 within the group of {@code
 * role}; names count from 1.
 */
public record NodeId(Role role, int replicaIndex) {
  public static final int GROUP_SIZE = 3;
  public static final int MAJORITY = 2;
  public static final int COUNT = 4 * GROUP_SIZE;

  /** All slots, by {@link #index}. */
  public static final List<NodeId> ALL =
      IntStream.range(0, COUNT)
          .mapToObj(index -> new NodeId(Role.ALL.get(index / GROUP_SIZE), index % GROUP_SIZE))
          .toList();

  public NodeId {
    Objects.checkIndex(replicaIndex, GROUP_SIZE);
  }

  /** Returns the shared instance, without allocating. */
  public static NodeId of(Role role, int replicaIndex) {
    return ALL.get(role.index() * GROUP_SIZE + Objects.checkIndex(replicaIndex, GROUP_SIZE));
  }

  public static List<NodeId> getGroup(Role role) {
    return ALL.subList(role.index() * GROUP_SIZE, (role.index() + 1) * GROUP_SIZE);
  }

  /** Returns the highest value that two of a group's three marks have reached. */
  public static long getMajorityMark(long first, long second, long third) {
    return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
  }

  /** Returns another member of this node's group; {@code peerNumber} is 0 or 1. */
  public NodeId getPeer(int peerNumber) {
    return of(
        role, (replicaIndex + 1 + Objects.checkIndex(peerNumber, GROUP_SIZE - 1)) % GROUP_SIZE);
  }

  public int index() {
    return role.index() * GROUP_SIZE + replicaIndex;
  }

  @Override
  public String toString() {
    return role + "-" + (replicaIndex + 1);
  }
}

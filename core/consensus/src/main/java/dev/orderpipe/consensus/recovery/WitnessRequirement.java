package dev.orderpipe.consensus.recovery;

import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.protocol.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The responses that a quorum needs from the replicas of one stage. Two of them have received each
 * acknowledged entry, so any two current witnesses name that entry or a later one.
 */
public enum WitnessRequirement {
  /** Three members hold every committed entry, even if one was reverted. */
  NONE,
  /** An operator has stated that the disks are current. */
  ANY_TWO,
  TWO_CURRENT,
  /**
   * A member has been out of contact, so the other one's machine may have resumed from a snapshot
   * unobserved. Its replicas then take themselves for current, but their clocks are behind.
   */
  TWO_CURRENT_WITH_EQUAL_CLOCKS;

  private static final long MAX_CLOCK_DIFFERENCE_MICROS = 2_000_000;

  public static WitnessRequirement selectFor(List<MemberStatus> quorum) {
    if (quorum.size() == NodeId.GROUP_SIZE) {
      return NONE;
    } else if (quorum.stream().anyMatch(MemberStatus::isTrusted)
        && quorum.stream().allMatch(member -> member.isTrusted() || !member.isRestarted())) {
      return ANY_TWO;
    }
    return quorum.stream().anyMatch(MemberStatus::wasAbsent)
        ? TWO_CURRENT_WITH_EQUAL_CLOCKS
        : TWO_CURRENT;
  }

  /** Takes the responses of two replicas of one stage; null stands for a silent replica. */
  boolean isMetBy(@Nullable WitnessResponse first, @Nullable WitnessResponse second) {
    if (first == null || second == null) {
      return this == NONE;
    }
    boolean current = first.isCurrent() && second.isCurrent();
    long clockDifferenceMicros = Math.abs(first.clockOffsetMicros() - second.clockOffsetMicros());
    return switch (this) {
      case NONE, ANY_TWO -> true;
      case TWO_CURRENT -> current;
      case TWO_CURRENT_WITH_EQUAL_CLOCKS ->
          current && clockDifferenceMicros <= MAX_CLOCK_DIFFERENCE_MICROS;
    };
  }
}

package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.store.LogRank;
import dev.orderpipe.protocol.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules by which a new leader finds a log that contains every committed entry. */
final class LogSelection {
  private LogSelection() {}

  /**
   * A committed entry was on two disks. Two proven voters include one of those disks unchanged, and
   * three voters do so even if one disk is old without knowing it.
   */
  static boolean isQuorum(List<MemberStatus> voters) {
    return voters.size() == NodeId.GROUP_SIZE
        || voters.stream().filter(MemberStatus::isProven).count() >= NodeId.MAJORITY;
  }

  /**
   * Returns the voter with the best undamaged log. Returns null if two voters have lost better
   * logs, because those two may have committed an entry that nobody holds any more.
   */
  static @Nullable MemberStatus selectBestLog(List<MemberStatus> voters) {
    MemberStatus best = null;
    for (MemberStatus voter : voters) {
      if (voter.getLostRank().equals(LogRank.NONE)
          && (best == null || voter.getRank().isAbove(best.getRank()))) {
        best = voter;
      }
    }
    int betterLostLogCount = 0;
    for (MemberStatus voter : voters) {
      if (best != null && voter.getLostRank().isAbove(best.getRank())) {
        betterLostLogCount++;
      }
    }
    return betterLostLogCount < NodeId.MAJORITY ? best : null;
  }
}

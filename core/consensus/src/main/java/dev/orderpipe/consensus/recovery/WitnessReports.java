package dev.orderpipe.consensus.recovery;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The newest entry that each stage replica has named, with or without a request. A serving leader
 * gives up its view if its log lacks one of them, and otherwise makes stale witnesses current.
 */
public final class WitnessReports {
  private final @Nullable WitnessResponse[] reports = new WitnessResponse[NodeId.COUNT];
  private final WitnessComparison[] comparisons = new WitnessComparison[NodeId.COUNT];
  private final MemberContext context;
  private final LocalLog log;

  /** One bit for each report that {@link #reviewReports} has not seen. */
  private int unreviewedNodes;

  public WitnessReports(MemberContext context) {
    this.context = context;
    log = context.getLog();
    Arrays.setAll(comparisons, _ -> new WitnessComparison(context));
  }

  public void recordReport(NodeId replica, WitnessResponse report) {
    reports[replica.index()] = report;
    unreviewedNodes |= 1 << replica.index();
  }

  public boolean isContradictedBy(NodeId replica) {
    WitnessResponse report = reports[replica.index()];
    return report != null && contradictsLog(replica, report);
  }

  boolean contradictsLog(NodeId replica, WitnessResponse response) {
    return comparisons[replica.index()].contradictsLog(response);
  }

  /** Reads the reported entries that have left the cache. */
  public void startReads() {
    for (int i = 0; i < NodeId.COUNT; i++) {
      startRead(i);
    }
  }

  void startRead(int nodeIndex) {
    WitnessResponse report = reports[nodeIndex];
    if (report != null) {
      comparisons[nodeIndex].startReadIfNeeded(report);
    }
  }

  /** Requires that this member leads, and has committed every entry that it has inherited. */
  void reviewReports() {
    if (unreviewedNodes == 0 || !context.members().hasFollower(context.view().getNumber())) {
      return;
    }
    for (NodeId replica : NodeId.ALL) {
      if (isContradictedBy(replica)) {
        context.view().abdicate(replica + " has received an entry that this log lacks");
        return;
      }
    }
    long commitIndex = log.getCommitIndex();
    for (NodeId replica : NodeId.ALL) {
      WitnessResponse report = reports[replica.index()];
      if (report != null
          && !report.isCurrent()
          && !comparisons[replica.index()].needsRead(report)
          && (unreviewedNodes >> replica.index() & 1) != 0) {
        context
            .messenger()
            .sendWitnessConfirmation(
                replica, report.staleToken(), commitIndex, log.getDigest(commitIndex));
      }
    }
    unreviewedNodes = 0;
  }
}

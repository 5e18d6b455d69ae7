package dev.orderpipe.control.replacement;

import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.policy.Policy;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.slot.Assignment;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotTable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Puts committed replacements into effect, and lets this member decide new ones while it leads. */
public final class SlotReplacer {
  private static final long NOTIFICATION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Shorter than the time for which one report makes a node responsive. */
  private static final long ASSESSMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ReplacementContext context;
  private final SequencerState committed;
  private final ClusterMonitor monitor;
  private final ReplacementScheduler schedule;

  /** The table whose instances the monitor's assessment refers to. */
  private SlotTable assessedTable;

  private long nextNotificationNs;
  private long nextAssessmentNs;

  public SlotReplacer(
      ReplacementContext context, SequencerState committed, ClusterMonitor monitor) {
    this.context = context;
    this.committed = committed;
    this.monitor = monitor;
    schedule = new ReplacementScheduler(context);
    assessedTable = context.channel().getTable();
  }

  /** Must precede the first report to the monitor. */
  public void warmUp() {
    ReplacementWarmUp.replaceScratchNode(context, monitor);
  }

  /** Returns the policy of a new view. {@code abdication} gives that view up, with a cause. */
  public Policy startLeading(Consumer<String> abdication) {
    ReplacementPolicy policy = new ReplacementPolicy(context, monitor, schedule, abdication);
    context.channel().setMessageListener(policy);
    return policy;
  }

  public void stopLeading() {
    context.channel().setMessageListener((_, _, _) -> {});
  }

  /** Must run before the leader's policies in each cycle. */
  public void doWork(long nowNs) {
    SlotTable table = context.channel().getTable();
    if (table.isNewerThan(assessedTable)) {
      for (Assignment assignment : table.assignments()) {
        if (assignment.generation() > assessedTable.getVersion()) {
          monitor.resetNode(assignment.node());
          schedule.recordReplacement(assignment.node(), monitor.getObservedNs());
        }
      }
      assessedTable = table;
      nextNotificationNs = 0;
    }
    offerCommittedTable();
    if (nowNs >= nextAssessmentNs) {
      nextAssessmentNs = nowNs + ASSESSMENT_INTERVAL_NS;
      schedule.recordAssessments(committed, monitor, monitor.isIsolated(), monitor.getObservedNs());
    }
    if (nowNs >= nextNotificationNs) {
      nextNotificationNs = nowNs + NOTIFICATION_INTERVAL_NS;
      notifySupervisors();
    }
  }

  /**
   * A replaced member waits until a peer, which then has the table on disk, fences it. If it
   * stopped earlier and the peers lost power, they would wait for it indefinitely.
   */
  private void offerCommittedTable() {
    SlotTable table = committed.getSlotTable();
    if (table.isNewerThan(assessedTable)
        && table.getGeneration(context.self()) <= assessedTable.getVersion()) {
      context.channel().offerTable(table);
    }
  }

  /** Runs in every state of the log, because recovery may be waiting for the new instance. */
  private void notifySupervisors() {
    for (Assignment assignment : assessedTable.assignments()) {
      if (monitor.getCondition(assignment.node()) == NodeCondition.UNRESPONSIVE) {
        context.sendToSupervisor(
            new SlotMessage.TableUpdate(assessedTable), assignment.address().getAddress());
      }
    }
  }
}

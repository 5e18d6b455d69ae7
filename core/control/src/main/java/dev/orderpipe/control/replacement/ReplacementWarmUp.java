package dev.orderpipe.control.replacement;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.ClusterMonitor;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.health.StoredCheckpoint;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecordEncoder;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.config.ReplacementConfig;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.EjectionCause;
import dev.orderpipe.protocol.slot.SlotMessage.HostRequest;
import dev.orderpipe.protocol.slot.SlotMessage.HostResponse;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Replaces a slot on scratch objects. Loading and linking that code would otherwise stall the
 * polling thread of a loaded leader for hundreds of milliseconds.
 */
final class ReplacementWarmUp {
  private static final NodeId SILENT_NODE = NodeId.of(Role.RISK, 0);

  private record ScratchHealth() implements ClusterHealth {
    @Override
    public NodeCondition getCondition(NodeId node) {
      return node.equals(SILENT_NODE) ? NodeCondition.UNRESPONSIVE : NodeCondition.LIVE;
    }

    @Override
    public EjectionCause getFault(NodeId node) {
      return node.equals(SILENT_NODE) ? EjectionCause.SILENCE : EjectionCause.NONE;
    }

    @Override
    public StoredCheckpoint getStoredCheckpoint(NodeId node) {
      return StoredCheckpoint.NONE;
    }
  }

  private ReplacementWarmUp() {}

  /** {@code monitor} must not have received a report yet. */
  static void replaceScratchNode(ReplacementContext context, ClusterMonitor monitor) {
    InetAddress wildcard = new InetSocketAddress(0).getAddress();
    ReplacementConfig replacement =
        context.replacement().withSpares(List.of(wildcard), Duration.ofNanos(1));
    ReplacementContext scratch =
        new ReplacementContext(
            context.partition(),
            context.self(),
            replacement,
            context.channel().createLoopback(),
            context.random());
    BatchWriter batch = new BatchWriter(Limits.MIN_DATAGRAM_BYTES);
    batch.beginBatch(1, 0);
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    ControlRecordEncoder.appendRecord(selectReplacement(scratch), batch);
    SequencerState state = new SequencerState();
    state.applyBatch(1, 0, batch.getBuffer(), 0, batch.getLength());
    SlotReplacer replacer = new SlotReplacer(scratch, state, monitor);
    scratch.channel().offerTable(state.getSlotTable());
    replacer.doWork(0);
  }

  private static ControlRecord selectReplacement(ReplacementContext scratch) {
    ClusterHealth health = new ScratchHealth();
    SequencerState state = new SequencerState();
    ReplacementPolicy policy =
        new ReplacementPolicy(scratch, health, new ReplacementScheduler(scratch), _ -> {});
    scratch
        .channel()
        .setMessageListener(
            (message, principal, source) -> {
              if (message instanceof HostRequest request) {
                policy.onSlotMessage(
                    new HostResponse(request.nonce(), 0, /* reserved= */ true), principal, source);
              }
            });
    // The three calls start the timer, reserve the host and return the record.
    policy.selectRecord(state, health, 0);
    policy.selectRecord(state, health, 1);
    return Objects.requireNonNull(policy.selectRecord(state, health, 2));
  }
}

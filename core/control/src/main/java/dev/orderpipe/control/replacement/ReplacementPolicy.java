package dev.orderpipe.control.replacement;

import dev.orderpipe.control.health.ClusterHealth;
import dev.orderpipe.control.health.NodeCondition;
import dev.orderpipe.control.policy.OpenOrderLimitPolicy;
import dev.orderpipe.control.policy.Policy;
import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.SlotReplaced;
import dev.orderpipe.control.state.SequencerState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.slot.Assignment;
import dev.orderpipe.protocol.slot.ReplaceResult;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotMessage.HostResponse;
import dev.orderpipe.protocol.slot.SlotMessage.ReplaceRequest;
import dev.orderpipe.protocol.slot.SlotMessage.ReplaceResponse;
import dev.orderpipe.protocol.transport.SlotChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one slot at a time, on an operator's request or to replace its node from the spare
 * machines.
 */
final class ReplacementPolicy implements Policy, SlotChannel.MessageListener {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacementPolicy.class);

  private static final long STORE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private record Requester(long nonce, int principal, InetSocketAddress address) {}

  private final ReplacementContext context;
  private final ReplacementRules rules;
  private final ReplacementScheduler schedule;
  private final Consumer<String> abdication;
  private @Nullable HostSelection selection;
  private @Nullable Requester requester;

  /** The argument of the last {@link #selectRecord}. */
  private @Nullable SequencerState latestState;

  /** Changes whenever a request has had its effect; see {@link ReplaceRequest}. */
  private long token;

  /** The version of the speculative table. Nothing is decided until the transport has it. */
  private int stampedVersion = Integer.MAX_VALUE;

  private long storeDeadlineNs = NO_DEADLINE;

  ReplacementPolicy(
      ReplacementContext context,
      ClusterHealth health,
      ReplacementScheduler schedule,
      Consumer<String> abdication) {
    this.context = context;
    this.abdication = abdication;
    rules =
        new ReplacementRules(
            health, context.replacement().domains(), context.channel()::getAddress);
    this.schedule = schedule;
    token = context.random().nextLong();
  }

  @Override
  public @Nullable ControlRecord selectRecord(
      SequencerState state, ClusterHealth health, long nowNs) {
    latestState = state;
    stampedVersion = state.getSlotTable().getVersion();
    if (isCommitPending()) {
      checkStoreTimeout(health, nowNs);
      return findLostReplacement();
    }
    storeDeadlineNs = NO_DEADLINE;
    if (!context.replacement().spares().isEmpty()) {
      schedule.recordAssessments(state, health, /* isIsolated= */ false, nowNs);
      for (NodeId node : NodeId.ALL) {
        reviewSlot(node, state, nowNs);
      }
    }
    return selection == null ? null : advanceSelection(selection, state, nowNs);
  }

  @Override
  public void onSlotMessage(SlotMessage message, int principal, InetSocketAddress source) {
    if (message instanceof HostResponse response && selection != null) {
      selection.onResponse(response);
    } else if (message instanceof ReplaceRequest request) {
      Requester sender = new Requester(request.nonce(), principal, source);
      sendResult(sender, acceptRequest(request, sender));
    }
  }

  /** A leader that cannot store a sequencer's fence would block every later move. */
  private void checkStoreTimeout(ClusterHealth health, long nowNs) {
    storeDeadlineNs = Math.min(storeDeadlineNs, nowNs + STORE_TIMEOUT_NS);
    NodeId self = context.self();
    if (nowNs >= storeDeadlineNs
        && health.isLowOnDisk(self)
        && (canStoreTable(self.getPeer(0), health) || canStoreTable(self.getPeer(1), health))) {
      storeDeadlineNs = NO_DEADLINE;
      abdication.accept("its disk is too full for the slot table");
    }
  }

  private static boolean canStoreTable(NodeId peer, ClusterHealth health) {
    return health.getCondition(peer) == NodeCondition.LIVE && !health.isLowOnDisk(peer);
  }

  /**
   * After an accepted data loss, the stored table can be ahead of the log. Logging each assignment
   * until the log has reached its generation reproduces that table.
   */
  private @Nullable SlotReplaced findLostReplacement() {
    for (Assignment assignment : context.channel().getTable().assignments()) {
      if (assignment.generation() > stampedVersion) {
        return new SlotReplaced(assignment.node(), assignment.address());
      }
    }
    return null;
  }

  private void reviewSlot(NodeId node, SequencerState state, long nowNs) {
    if (selection == null && schedule.isDue(node, nowNs) && rules.isReplaceable(node, state)) {
      List<InetAddress> spares = new ArrayList<>(context.replacement().spares());
      spares.removeIf(host -> rules.isOnHost(node, host) || !rules.isSeparateFromPeers(node, host));
      Collections.shuffle(spares, context.random());
      startSelection(
          node,
          spares,
          context.replacement().maxNodesPerSpare(),
          /* acceptsSaturated= */ rules.isSilent(node));
    }
  }

  /**
   * A request cancels the selection for a replacement, since failing ones can follow each other.
   */
  private ReplaceResult acceptRequest(ReplaceRequest request, Requester sender) {
    if (requester != null) {
      return sender.equals(requester) ? ReplaceResult.PENDING : ReplaceResult.BUSY;
    } else if (request.token() != token) {
      return ReplaceResult.PENDING;
    }
    token = context.random().nextLong();
    if (isCommitPending()) {
      return ReplaceResult.PENDING;
    } else if (rules.isOnHost(request.node(), request.host())) {
      return ReplaceResult.COMMITTED;
    } else if (!rules.isSeparateFromPeers(request.node(), request.host())) {
      return ReplaceResult.SHARED_FAILURE_DOMAIN;
    } else if (!rules.isReplaceable(request.node(), Objects.requireNonNull(latestState))) {
      return ReplaceResult.GROUP_NOT_READY;
    }
    requester = sender;
    startSelection(
        request.node(), List.of(request.host()), Integer.MAX_VALUE, /* acceptsSaturated= */ true);
    return ReplaceResult.PENDING;
  }

  private void startSelection(
      NodeId node, List<InetAddress> candidates, int capacity, boolean acceptsSaturated) {
    selection =
        new HostSelection(
            node, candidates, capacity, acceptsSaturated, context.random().nextLong());
  }

  private @Nullable SlotReplaced advanceSelection(
      HostSelection current, SequencerState state, long nowNs) {
    NodeId node = current.getNode();
    InetAddress host = current.getReservedHost();
    boolean hasReturned = requester == null && !schedule.isDue(node, nowNs);
    if (hasReturned || !rules.isReplaceable(node, state)) {
      endSelection(ReplaceResult.GROUP_NOT_READY);
    } else if (host != null) {
      endSelection(ReplaceResult.PENDING);
      return replaceSlot(node, host);
    } else if (current.hasFailed()) {
      LOG.warn(
          "Cannot replace {}: no eligible host answers and has the capacity, the memory and the"
              + " disk space",
          node);
      schedule.recordFailure(node, nowNs);
      endSelection(ReplaceResult.HOST_UNAVAILABLE);
    } else {
      current.sendRequests(
          context::sendToSupervisor, OpenOrderLimitPolicy.computeUsableCapacity(state), nowNs);
    }
    return null;
  }

  /** A leader leaves its own slot to the next one, which gets the operator's repeated request. */
  private @Nullable SlotReplaced replaceSlot(NodeId node, InetAddress host) {
    if (node.equals(context.self())) {
      abdication.accept("an operator moves its slot");
      return null;
    }
    stampedVersion++;
    return new SlotReplaced(
        node, context.replacement().getSlotAddress(host, context.partition(), node));
  }

  private void endSelection(ReplaceResult result) {
    token = context.random().nextLong();
    if (requester != null) {
      sendResult(requester, result);
    }
    selection = null;
    requester = null;
  }

  private void sendResult(Requester target, ReplaceResult result) {
    context
        .channel()
        .sendMessage(
            new ReplaceResponse(target.nonce(), token, result),
            target.principal(),
            target.address());
  }

  private boolean isCommitPending() {
    return stampedVersion != context.channel().getTable().getVersion();
  }
}

package dev.orderpipe.consensus.member;

import dev.orderpipe.consensus.codec.RepairEndDecoder;
import dev.orderpipe.consensus.codec.RepairRequestDecoder;
import dev.orderpipe.consensus.codec.ReplicateDecoder;
import dev.orderpipe.consensus.recovery.StateTransfer;
import dev.orderpipe.consensus.recovery.WitnessCheck;
import dev.orderpipe.consensus.replication.EntryRequester;
import dev.orderpipe.consensus.replication.LogMatcher;
import dev.orderpipe.consensus.replication.RepairResponder;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.view.TailMerge;
import dev.orderpipe.consensus.view.ViewStart;
import dev.orderpipe.consensus.view.VoterSelection;
import dev.orderpipe.protocol.Buffer;

/** Combines the components that copy entries between members, and decodes their messages. */
final class Replication implements AutoCloseable {
  private static final int VERSION = ReplicateDecoder.SCHEMA_VERSION;

  private final ReplicateDecoder replicate = new ReplicateDecoder();
  private final RepairRequestDecoder repairRequest = new RepairRequestDecoder();
  private final RepairEndDecoder repairEnd = new RepairEndDecoder();
  private final Entry entry = new Entry();
  private final ViewState view;
  private final LogMatcher matcher;
  private final EntryRequester requester;
  private final RepairResponder responder;
  private final TailMerge tailMerge;
  private final StateTransfer stateTransfer;
  private final ViewStart viewStart;

  Replication(MemberContext context, LogMatcher matcher, WitnessCheck witnesses) {
    this.matcher = matcher;
    view = context.view();
    requester = new EntryRequester(context);
    responder = new RepairResponder(context);
    VoterSelection voterSelection = new VoterSelection(context);
    tailMerge = new TailMerge(context, requester, voterSelection);
    stateTransfer = new StateTransfer(context, matcher);
    viewStart = new ViewStart(context, matcher, tailMerge, voterSelection, witnesses);
  }

  void onEntry(int replicaIndex, Buffer buffer, int offset) {
    if (replicate.wrap(buffer, offset, ReplicateDecoder.BLOCK_LENGTH, VERSION).view()
        == view.getNumber()) {
      entry.wrap(buffer, offset + ReplicateDecoder.BLOCK_LENGTH);
      matcher.onEntry(replicaIndex, entry);
      tailMerge.onEntry(replicaIndex, entry);
    }
  }

  void onRepairRequest(int replicaIndex, Buffer buffer, int offset) {
    responder.onRequest(
        replicaIndex,
        repairRequest.wrap(buffer, offset, RepairRequestDecoder.BLOCK_LENGTH, VERSION));
  }

  void onRepairEnd(int replicaIndex, Buffer buffer, int offset) {
    if (repairEnd.wrap(buffer, offset, RepairEndDecoder.BLOCK_LENGTH, VERSION).view()
        == view.getNumber()) {
      requester.onRepairEnd(replicaIndex, repairEnd);
      tailMerge.onRepairEnd(replicaIndex, repairEnd);
    }
  }

  int doWork() {
    int workCount = viewStart.doWork() + matcher.doWork();
    MemberStatus source = matcher.getSource();
    if (source != null) {
      workCount += stateTransfer.doWork(source);
      if (!stateTransfer.isSupplyingEntries()) {
        requester.repairGap(source, matcher.getMatchedIndex());
      }
    }
    return workCount;
  }

  @Override
  public void close() {
    stateTransfer.close();
  }
}

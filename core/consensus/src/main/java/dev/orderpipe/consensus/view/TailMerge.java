package dev.orderpipe.consensus.view;

import dev.orderpipe.consensus.codec.RepairEndDecoder;
import dev.orderpipe.consensus.replication.EntryRequester;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.protocol.NodeId;
import java.util.Arrays;

/**
 * Extends a new leader's log by every entry that continues its hash chain, from its own reorder
 * buffer and from the voters, so that partly delivered entries keep their indexes (P7).
 */
public final class TailMerge {
  private final long[] unavailableIndexes = new long[NodeId.GROUP_SIZE];
  private final MemberContext context;
  private final LocalLog log;
  private final EntryRequester requester;
  private final VoterSelection voterSelection;
  private boolean merging;

  public TailMerge(MemberContext context, EntryRequester requester, VoterSelection voterSelection) {
    this.voterSelection = voterSelection;
    this.context = context;
    this.requester = requester;
    log = context.getLog();
    context.view().addResetAction(() -> merging = false);
  }

  void start() {
    merging = true;
    Arrays.fill(unavailableIndexes, 0);
  }

  public void onEntry(int replicaIndex, Entry entry) {
    if (merging && entry.getIndex() == log.getLastIndex() + 1 && !tryAppend(entry)) {
      unavailableIndexes[replicaIndex] = entry.getIndex();
    }
  }

  public void onRepairEnd(int replicaIndex, RepairEndDecoder end) {
    if (merging && end.entryCount() == 0 && end.firstIndex() == log.getLastIndex() + 1) {
      unavailableIndexes[replicaIndex] = end.firstIndex();
    }
  }

  /** Returns true, and ends the merge, once no responsive voter can supply the next entry. */
  boolean continueMerge() {
    Entry entry;
    do {
      entry = context.reorderBuffer().findEntry(log.getLastIndex() + 1, 0);
    } while (entry != null && tryAppend(entry));
    merging =
        requestNextEntry(context.members().getFirstPeer())
            || requestNextEntry(context.members().getSecondPeer());
    return !merging;
  }

  private boolean requestNextEntry(MemberStatus peer) {
    long nextIndex = log.getLastIndex() + 1;
    long lastIndex = Math.max(peer.getLastIndex(), peer.getFields().lastBufferedIndex());
    boolean candidate =
        voterSelection.isVoter(peer)
            && peer.isReceivingFrom(context.members().getSelf().getReplicaIndex())
            && lastIndex >= nextIndex
            && unavailableIndexes[peer.getReplicaIndex()] != nextIndex
            && !voterSelection.omitIfStalled(peer, nextIndex);
    if (candidate) {
      requester.requestEntries(peer.getReplicaIndex(), nextIndex, lastIndex);
    }
    return candidate;
  }

  private boolean tryAppend(Entry entry) {
    boolean appended = entry.isSuccessorOf(log.getLastDigest()) && log.tryAppend(entry);
    if (appended) {
      context.countEvent("log_merged_entries_total");
    }
    return appended;
  }
}

package dev.orderpipe.consensus.state;

import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends this member's entries and statuses to both peers. No commit waits for a peer that is far
 * behind, and each round costs it three datagrams. So that peer gets several rounds in one packet,
 * and only the last status, which leaves it the processor time to catch up. See
 * journal/bugs/bug-saturated-rejoin.md.
 */
public final class Broadcaster {
  /** Far more entries than arrive during {@link #MAX_DEFERRAL_NS}. */
  private static final int MIN_LAG_ENTRIES = 256;

  /** Below the interval of heartbeats, so that each of those is sent. */
  private static final long MAX_DEFERRAL_NS = 4_000_000;

  /** Fits the smallest socket buffer. */
  private static final int MAX_DEFERRED_BYTES = 64 << 10;

  private final Transport transport;
  private final Messenger messenger;
  private final Members members;
  private final LocalLog log;
  private final ProtocolClock clock;

  private @Nullable MemberStatus laggingPeer;

  /** The outbox of both peers, or with {@code laggingPeer} that of the other one. */
  private Outbox immediateOutbox;

  // The newest deferredCount entries of the log are those that laggingPeer has yet to be sent.
  private int deferredCount;
  private int deferredBytes;
  private long deferredView;
  private long nextStatusNs;

  Broadcaster(
      Transport transport,
      Messenger messenger,
      Members members,
      LocalLog log,
      ViewState view,
      ProtocolClock clock) {
    this.transport = transport;
    this.messenger = messenger;
    this.members = members;
    this.log = log;
    this.clock = clock;
    immediateOutbox = transport.getGroupOutbox(Role.SEQUENCER);
    view.addResetAction(this::discardDeferredEntries);
  }

  /** {@code entry} is the last of the log. */
  public void broadcastEntry(long view, Entry entry, boolean avoidsFragmentation) {
    messenger.appendEntry(immediateOutbox, view, entry, avoidsFragmentation);
    if (laggingPeer != null) {
      deferredView = view;
      deferredCount++;
      deferredBytes += entry.getLength();
      if (deferredBytes >= MAX_DEFERRED_BYTES || avoidsFragmentation) {
        sendDeferredEntries(laggingPeer, avoidsFragmentation);
      }
    }
  }

  public void broadcastStatus(Buffer status) {
    selectLaggingPeer();
    messenger.appendStatus(immediateOutbox, status);
    if (laggingPeer != null && clock.getNowNs() >= nextStatusNs) {
      nextStatusNs = clock.getNowNs() + MAX_DEFERRAL_NS;
      // A status that preceded its entries would cause a repair.
      sendDeferredEntries(laggingPeer, /* avoidsFragmentation= */ false);
      messenger.appendStatus(getOutbox(laggingPeer), status);
    }
  }

  private void selectLaggingPeer() {
    MemberStatus first = members.getFirstPeer();
    MemberStatus second = members.getSecondPeer();
    MemberStatus peer = isDispensable(first, second) ? first : null;
    peer = isDispensable(second, first) ? second : peer;
    if (Objects.equals(peer, laggingPeer)) {
      return;
    }
    if (laggingPeer != null) {
      sendDeferredEntries(laggingPeer, /* avoidsFragmentation= */ false);
    }
    transport.flush(); // Keeps the order of the messages across the change of outboxes.
    laggingPeer = peer;
    immediateOutbox =
        peer == null
            ? transport.getGroupOutbox(Role.SEQUENCER)
            : getOutbox(members.getOtherPeer(peer));
  }

  /** A view change needs every status at once. */
  private boolean isDispensable(MemberStatus peer, MemberStatus otherPeer) {
    return peer.getLastIndex() + MIN_LAG_ENTRIES < log.getCommitIndex()
        && members.isFollowing(otherPeer, members.getSelf().getView());
  }

  private void sendDeferredEntries(MemberStatus peer, boolean avoidsFragmentation) {
    long firstIndex = Math.max(log.getFirstCachedIndex(), log.getLastIndex() - deferredCount + 1);
    for (long index = firstIndex; index <= log.getLastIndex(); index++) {
      messenger.appendEntry(
          getOutbox(peer), deferredView, log.getEntry(index), avoidsFragmentation);
    }
    discardDeferredEntries();
  }

  private void discardDeferredEntries() {
    deferredCount = 0;
    deferredBytes = 0;
  }

  private Outbox getOutbox(MemberStatus peer) {
    return transport.getOutbox(NodeId.of(Role.SEQUENCER, peer.getReplicaIndex()));
  }
}

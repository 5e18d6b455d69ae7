package dev.orderpipe.consensus.replication;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.consensus.LogListener;
import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.protocol.Buffer;

/** The leader's part: stamps entries, and sends them to the followers while it writes them. */
public final class Ordering {
  private static final long NOT_LEADING = -1;

  private final MemberContext context;
  private final LocalLog log;
  private final ViewState view;
  private final LogSettings settings;
  private long ledView = NOT_LEADING;
  private int unflushedBytes;

  public Ordering(MemberContext context) {
    this.context = context;
    log = context.getLog();
    view = context.view();
    settings = context.settings();
  }

  public boolean isLeader() {
    return ledView != NOT_LEADING;
  }

  /**
   * The next write may begin when the leader's previous one has ended, or when the two followers
   * have committed it first. One slow disk therefore delays nothing, not even the leader's.
   */
  public boolean canAppend() {
    if (!isLeadingCurrentView()
        || !log.hasCapacity(settings.getFollowerReserveBytes())
        || !context
            .lossLimit()
            .admitsEntry(log.getLastIndex() - log.getCommitIndex(), context.clock().getNowNs())) {
      return false;
    } else if (unflushedBytes > 0) {
      return unflushedBytes + settings.store().getMaxEntryBytes()
          <= settings.store().getMaxFrameEntryBytes();
    }
    return log.getPendingWriteCount() < settings.pipelineDepth()
        || log.getCommitIndex() == log.getLastIndex();
  }

  /** {@code entryView} only enters the digest; the protocol compares entries by that. */
  public long append(long entryView, Buffer payload, int offset, int length) {
    int maxLength = settings.store().maxPayloadBytes();
    check(isLeadingCurrentView(), "only the leader appends");
    check(length <= maxLength, "the payload fits a datagram", length, maxLength);
    Entry entry = log.appendNew(entryView, payload, offset, length);
    context
        .broadcaster()
        .broadcastEntry(
            ledView, entry, context.lossLimit().needsSmallEntries(context.clock().getNowNs()));
    context.clock().markBusy();
    unflushedBytes += entry.getLength();
    return entry.getIndex();
  }

  public void flush() {
    unflushedBytes = 0;
    log.flush();
  }

  /** Must precede the delivery of entries, which may be those of a later view. */
  public void reportLostLeadership(LogListener listener) {
    if (isLeader() && !isLeadingCurrentView()) {
      ledView = NOT_LEADING;
      listener.onLeadershipLost();
    }
  }

  public void reportGainedLeadership(LogListener listener, long deliveredIndex) {
    if (!isLeader() && view.isLeading() && deliveredIndex == log.getLastIndex() && hasFollower()) {
      ledView = view.getNumber();
      listener.onLeadershipGained(ledView);
    }
  }

  private boolean isLeadingCurrentView() {
    return ledView == view.getNumber() && view.isLeading();
  }

  private boolean hasFollower() {
    return context.members().getFirstPeer().isActiveIn(view.getNumber())
        || context.members().getSecondPeer().isActiveIn(view.getNumber());
  }
}

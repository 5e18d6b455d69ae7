package dev.orderpipe.consensus.replication;

import dev.orderpipe.consensus.state.MemberContext;
import dev.orderpipe.consensus.state.MemberStatus;
import dev.orderpipe.consensus.state.ReorderBuffer;
import dev.orderpipe.consensus.state.ViewState;
import dev.orderpipe.consensus.store.Entry;
import dev.orderpipe.consensus.store.LocalLog;
import org.jspecify.annotations.Nullable;

/**
 * Makes the local log equal to that of a source: the leader, or for a new leader the best voter. An
 * entry is truncated only when the source's entry at its index differs, so no committed entry is
 * ever removed, however often the copying is interrupted.
 */
public final class LogMatcher {
  private final LocalLog log;
  private final ViewState view;
  private final ReorderBuffer reorderBuffer;
  private @Nullable MemberStatus source;
  private long sourceIncarnation;
  private long matchedIndex;

  public LogMatcher(MemberContext context) {
    log = context.getLog();
    view = context.view();
    reorderBuffer = context.reorderBuffer();
    view.addResetAction(this::stop);
  }

  public void start(MemberStatus newSource) {
    source = newSource;
    sourceIncarnation = newSource.getIncarnation();
  }

  public void stop() {
    source = null;
    matchedIndex = 0;
  }

  /** Returns null if there is no source, or its status no longer describes the source log. */
  public @Nullable MemberStatus getSource() {
    return source != null
            && source.getView() == view.getNumber()
            && source.getIncarnation() == sourceIncarnation
        ? source
        : null;
  }

  /** Returns the index through which the local log is known to equal the source's. */
  public long getMatchedIndex() {
    return Math.max(matchedIndex, log.getCommitIndex());
  }

  /** Takes note of an entry of the source's log, and returns whether the local log has it too. */
  public boolean matchDigest(long index, long digest) {
    boolean contained = log.containsDigest(index, digest);
    if (contained) {
      matchedIndex = Math.max(matchedIndex, index);
    }
    return contained;
  }

  /** Handles an entry that {@code replicaIndex} sent in the current view. */
  public void onEntry(int replicaIndex, Entry entry) {
    long nextIndex = getMatchedIndex() + 1;
    if (source == null
        || replicaIndex != source.getReplicaIndex()
        || entry.getIndex() < nextIndex) {
      return;
    }
    if (entry.getIndex() == nextIndex && tryAccept(entry)) {
      drainReorderBuffer();
    } else {
      reorderBuffer.addEntry(view.getNumber(), entry, nextIndex);
    }
  }

  /**
   * Takes the source's entry after the matched index. Returns false if there is no space for it.
   */
  public boolean tryAccept(Entry entry) {
    long index = entry.getIndex();
    if (matchDigest(index, entry.getDigest())) {
      return true;
    } else if (log.isFrozen()) {
      return false;
    }
    log.truncateAfter(index - 1);
    return log.tryAppend(entry) && matchDigest(index, entry.getDigest());
  }

  public int doWork() {
    MemberStatus status = getSource();
    if (status == null) {
      return 0;
    }
    if (status.getLastIndex() > matchedIndex) {
      matchDigest(status.getLastIndex(), status.getFields().lastDigest());
    }
    return drainReorderBuffer();
  }

  private int drainReorderBuffer() {
    int count = 0;
    Entry entry;
    while ((entry = reorderBuffer.findEntry(getMatchedIndex() + 1, view.getNumber())) != null
        && tryAccept(entry)) {
      count++;
    }
    reorderBuffer.removeThrough(getMatchedIndex());
    return count;
  }
}

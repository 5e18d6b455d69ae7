package dev.orderpipe.client;

import java.util.concurrent.TimeUnit;

/** Decides whether a session's requests wait, or are refused as {@code unavailable}. */
final class Availability {
  /** Requests wait this long for a new child or a sealed site's successor, before a refusal. */
  private static final long MAX_SWITCHOVER_NS = TimeUnit.SECONDS.toNanos(2);

  private final SequencerGroup sequencers;
  private final RetransmissionTimer progress;
  private final Backlog backlog;
  private final RequestWindow window;

  /** Before this time, a stalled partition causes no refusal. */
  private long switchoverEndNs = Long.MIN_VALUE;

  /** Before this time, a split's child counts as available although it has never answered. */
  private long promotionEndNs = Long.MIN_VALUE;

  Availability(
      SequencerGroup sequencers,
      RetransmissionTimer progress,
      Backlog backlog,
      RequestWindow window) {
    this.sequencers = sequencers;
    this.progress = progress;
    this.backlog = backlog;
    this.window = window;
  }

  /** Takes whether the primary site is sealed for a switchover. */
  void setSealed(boolean isSealed, long nowNs) {
    switchoverEndNs = isSealed ? nowNs + MAX_SWITCHOVER_NS : Long.MIN_VALUE;
  }

  /** Lets requests wait for a split's child, which answers only after its fork. */
  void expectPromotion(long nowNs) {
    promotionEndNs = nowNs + MAX_SWITCHOVER_NS;
  }

  void recordPromotion() {
    promotionEndNs = Long.MIN_VALUE;
  }

  boolean isAvailable(SessionAttempt session, long nowNs) {
    return (session.isOpen() || nowNs < promotionEndNs) && !isRefusing(session, nowNs);
  }

  boolean isAwaitingAnswer(SessionAttempt session, long nowNs) {
    return !session.isOpen() || nowNs < promotionEndNs || !window.isEmpty() || !backlog.isEmpty();
  }

  boolean isRefusing(SessionAttempt session, long nowNs) {
    return nowNs >= promotionEndNs
        && ((progress.isStalled() && isAwaitingAnswer(session, nowNs) && nowNs >= switchoverEndNs)
            || (session.isOpen() && !sequencers.isAvailable()));
  }
}

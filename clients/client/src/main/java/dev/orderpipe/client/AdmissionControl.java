package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;

/** Decides which of a session's new requests are refused as {@code overloaded}. */
final class AdmissionControl {
  private final OverloadDetector overload;
  private final Backlog backlog;
  private final RequestWindow window;
  private final RetransmissionTimer progress;
  private final ControlSender control;

  AdmissionControl(
      OverloadDetector overload,
      Backlog backlog,
      RequestWindow window,
      RetransmissionTimer progress,
      ControlSender control) {
    this.overload = overload;
    this.backlog = backlog;
    this.window = window;
    this.progress = progress;
    this.control = control;
  }

  /** In an overload, the backlog need only refill the window, so its delay is half a round trip. */
  boolean checkOverload(Buffer record, long submitNs) {
    // Retries queued behind timed-out requests would time out too, and so sustain the overload.
    boolean isAtLimit =
        backlog.checkLimits(progress.getServiceTimeNs(), submitNs) || window.hasTimedOutRequest();
    boolean isRefused =
        isAtLimit
            || (overload.isOverloaded()
                && backlog.size()
                    >= Math.max(WindowController.MIN_ALLOWANCE, window.getUnansweredCount()) / 2
                && !RequestClasses.isUrgent(record, 0));
    if (!isRefused) {
      return false;
    }
    overload.recordRefusal();
    reportRefusal();
    return true;
  }

  /** Makes the next probe tell the leader that this session has refused a request. */
  void reportRefusal() {
    control.recordRefusal(overload.isSaturated());
  }

  /** Takes the sequence number of the newest confirmed reply. */
  void recordConfirmedSequence(long sequence) {
    overload.recordSequence(sequence);
    window.getController().setSurging(overload.isSurging());
    window.getController().setUrgentBacklog(countUrgentBacklog());
  }

  /** In an overload, only urgent requests make the backlog longer than the least window. */
  private int countUrgentBacklog() {
    return overload.isOverloaded()
        ? Math.max(0, backlog.size() - WindowController.MIN_ALLOWANCE)
        : 0;
  }
}

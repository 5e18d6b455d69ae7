package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;

/** What a front end tells its client about a submitted request. */
public sealed interface Answer {
  /** The request's durable decision. */
  record Decided(Result result) implements Answer {}

  /** The outcome is refused or unknown. Neither excludes that another attempt was executed. */
  record Undecided(Outcome outcome, String reason) implements Answer {
    /** The day closed during this attempt, and another attempt may be dated on the next day. */
    static final Undecided DAY_CHANGED = new Undecided(Outcome.UNKNOWN, "day_changed");

    /** A resend equals a request of the previous day, but its creation time is in today. */
    static final Undecided AMBIGUOUS_DAY = new Undecided(Outcome.UNKNOWN, "ambiguous_day");

    public Undecided(Reason reason) {
      this(reason.outcome(), reason.toString());
    }
  }

  static Answer fromResult(Result result) {
    return result.getOutcome().isDecision()
        ? new Decided(result)
        : new Undecided(result.getReason());
  }

  default boolean hasReason(Reason expected) {
    return switch (this) {
      case Decided(Result result) -> result.getReason() == expected;
      case Undecided undecided -> undecided.equals(new Undecided(expected));
    };
  }
}

package dev.orderpipe.gateway.dispatch;

import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;

/** What a caller on another thread learns about its request. */
public sealed interface DispatchResult {
  /** The request's durable decision. */
  record Decided(Result result) implements DispatchResult {
    @Override
    public Reason reason() {
      return result.getReason();
    }
  }

  /** The outcome is refused or unknown. Neither excludes that another attempt was executed. */
  record Undecided(Reason reason) implements DispatchResult {}

  static DispatchResult fromResult(Result result) {
    return result.getOutcome().isDecision()
        ? new Decided(result)
        : new Undecided(result.getReason());
  }

  Reason reason();
}

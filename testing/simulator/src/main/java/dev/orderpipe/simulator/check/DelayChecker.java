package dev.orderpipe.simulator.check;

import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Reason;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Checks, once a limit is set, that every request is decided within that limit. */
public final class DelayChecker {
  private @Nullable Duration limit;

  public void setLimit(Duration limit) {
    this.limit = limit;
  }

  public void clearLimit() {
    limit = null;
  }

  public void checkResult(Result result, Duration delay) {
    if (limit != null && (!result.getOutcome().isDecision() || delay.compareTo(limit) > 0)) {
      throw new CheckFailure(
          DelayChecker.class,
          "a request was %s after %d ms; expected a decision within %d ms"
              .formatted(result, delay.toMillis(), limit.toMillis()));
    }
  }

  public void checkRefusal(Reason reason) {
    if (limit != null) {
      throw new CheckFailure(DelayChecker.class, "a request was refused as " + reason);
    }
  }
}

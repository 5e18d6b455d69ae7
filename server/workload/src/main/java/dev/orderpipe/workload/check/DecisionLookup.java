package dev.orderpipe.workload.check;

import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.history.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Resolves a request whose first answer was lost, and whose date was dropped before its retry. */
@FunctionalInterface
public interface DecisionLookup {
  /** For a client, which cannot learn such a decision. It ends the run without a result. */
  DecisionLookup NONE =
      (request, _) -> {
        throw new UncheckedIOException(
            new IOException(
                request
                    + " had no answer until its date was dropped, so the run cannot be checked"));
      };

  /** Returns the decision that a retry would have got, or null if the request was not executed. */
  @Nullable Answer findDecision(GeneratedRequest request, int tradingDay);
}

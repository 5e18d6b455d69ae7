package dev.orderpipe.node.status;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conclusion from the reports of one partition's nodes.
 *
 * @param cause the details of {@code state}; may be empty
 * @param tradingDay 0 if no sequencer reported it
 * @param warnings conditions that affect only some requests, or only their latency
 */
public record PartitionStatus(
    int partition,
    ServiceState state,
    String cause,
    int tradingDay,
    @Nullable LocalDate tradingDate,
    @Nullable AuditCoverage audit,
    List<String> warnings) {
  /** Returns the predicate of a sentence, with the cause. */
  public String describeState() {
    return state.getDescription() + (cause.isEmpty() ? "" : " (" + cause + ")");
  }

  public String describeTradingDay() {
    return tradingDay == 0
        ? "unknown"
        : tradingDay + (tradingDate == null ? "" : " (" + tradingDate + ")");
  }
}

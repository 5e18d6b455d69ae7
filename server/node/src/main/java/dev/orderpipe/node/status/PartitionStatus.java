package dev.orderpipe.node.status;

import dev.orderpipe.protocol.TradingDays;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conclusion from the reports of one partition's nodes.
 *
 * @param cause the details of {@code state}; may be empty
 * @param tradingDay the current date as yyyymmdd, or 0 if no sequencer reported it
 * @param tradingDaySequence the sequence number at which {@code tradingDay} last changed
 * @param endOfDaySequence the one at which the open orders last expired, or 0
 * @param limits those that a replica reported
 * @param warnings conditions that affect only some requests, or only their latency
 */
public record PartitionStatus(
    int partition,
    ServiceState state,
    String cause,
    int tradingDay,
    long tradingDaySequence,
    long endOfDaySequence,
    @Nullable AuditCoverage audit,
    List<LimitUsage> limits,
    List<String> warnings,
    SiteStatus site) {
  /** Returns the predicate of a sentence, with the cause. */
  public String describeState() {
    return state.getDescription() + (cause.isEmpty() ? "" : " (" + cause + ")");
  }

  public String describeTradingDay() {
    return tradingDay == 0 ? "unknown" : Integer.toString(tradingDay);
  }

  /** Returns {@code tradingDay} as a date, or null if that is unknown. */
  public @Nullable LocalDate getTradingDate() {
    return tradingDay == 0 ? null : LocalDate.ofEpochDay(TradingDays.toEpochDay(tradingDay));
  }
}

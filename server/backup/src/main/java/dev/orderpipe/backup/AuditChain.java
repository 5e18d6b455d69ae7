package dev.orderpipe.backup;

import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.recorder.store.AuditFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of an audit record whose hash chain is verified to end at a known entry, which proves
 * that it belongs to that entry's history.
 *
 * @param parts oldest first, without a gap
 * @param lastSequence the known entry's last sequence number
 * @param defect the file that should precede {@code parts}, if it exists and fails its verification
 */
record AuditChain(List<AuditFilePrefix> parts, long lastSequence, @Nullable Defect defect) {
  /** {@code file} is corrupt, or else belongs to another history. */
  record Defect(AuditFile file, boolean isCorrupt) {}

  /** Exceeds {@link #lastSequence} if the chain is empty. */
  long getFirstSequence() {
    return parts.isEmpty() ? lastSequence + 1 : parts.getFirst().file().firstSequence();
  }

  /** Returns whether the chain has all entries of the current and the previous trading day. */
  boolean coversRequiredDays() {
    return getFirstSequence() == 1 || countDayChanges(parts) >= RequiredDays.COUNT;
  }

  static int countDayChanges(List<AuditFilePrefix> parts) {
    int count = 0;
    int day = TradingDays.NONE;
    for (AuditFilePrefix part : parts) {
      count += part.dayChangeCount() + (isDayChange(day, part.file().tradingDay()) ? 1 : 0);
      day = part.lastDay();
    }
    return count;
  }

  /** The first entries of a log have no day. */
  static boolean isDayChange(int day, int nextDay) {
    return day != nextDay && day != TradingDays.NONE;
  }

  /** Returns the highest gateway count that a resize in the chain has set, or 0. */
  int getGatewayCount() {
    return parts.stream().mapToInt(AuditFilePrefix::gatewayCount).max().orElse(0);
  }
}

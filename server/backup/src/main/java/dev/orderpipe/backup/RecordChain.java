package dev.orderpipe.backup;

import dev.orderpipe.recorder.store.RecordFile;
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
record RecordChain(List<RecordPart> parts, long lastSequence, @Nullable Defect defect) {
  /** {@code file} is corrupt, or else belongs to another history. */
  record Defect(RecordFile file, boolean isCorrupt) {}

  /** Exceeds {@link #lastSequence} if the chain is empty. */
  long getFirstSequence() {
    return parts.isEmpty() ? lastSequence + 1 : parts.getFirst().file().firstSequence();
  }

  /** Returns whether the chain has all entries of {@code tradingDay} and later days. */
  boolean coversDay(int tradingDay) {
    return getFirstSequence() == 1
        || (!parts.isEmpty() && parts.getFirst().file().tradingDay() < tradingDay);
  }

  /** Returns the highest gateway count that a resize in the chain has set, or 0. */
  int getGatewayCount() {
    return parts.stream().mapToInt(RecordPart::gatewayCount).max().orElse(0);
  }
}

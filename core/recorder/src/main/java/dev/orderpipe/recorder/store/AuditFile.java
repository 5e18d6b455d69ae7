package dev.orderpipe.recorder.store;

import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import java.util.Locale;

/**
 * A file of the audit record: blocks of consecutive entries, and a footer once it is complete.
 *
 * @param tradingDay the day that was open before the first entry
 * @param startMicros the first entry's time
 * @param length the end of the last intact block
 */
public record AuditFile(
    String name,
    long firstSequence,
    int tradingDay,
    long startMicros,
    long lastSequence,
    long lastIndex,
    long lastDigest,
    long length) {
  public static final String PREFIX = "audit-";
  public static final String SUFFIX = ".record";

  public static boolean isRecordFile(String name) {
    return name.startsWith(PREFIX) && name.endsWith(SUFFIX);
  }

  static String formatName(long firstSequence) {
    return String.format(Locale.ROOT, "%s%015d%s", PREFIX, firstSequence, SUFFIX);
  }

  /** Returns a file that has no block yet, and will start with {@code first}. */
  static AuditFile createEmpty(String name, RecordBlockHeaderDecoder first) {
    return new AuditFile(
        name,
        first.firstSequence(),
        first.tradingDay(),
        first.timestampMicros(),
        first.firstSequence() - 1,
        0,
        0,
        0);
  }

  /** Returns this file with {@code last} as its last block, which ends at {@code newLength}. */
  AuditFile withEnd(RecordBlockHeaderDecoder last, long newLength) {
    return new AuditFile(
        name,
        firstSequence,
        tradingDay,
        startMicros,
        last.lastSequence(),
        last.lastIndex(),
        last.lastDigest(),
        newLength);
  }
}

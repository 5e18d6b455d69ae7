package dev.orderpipe.migration.record;

import dev.orderpipe.protocol.record.BatchReader;

/**
 * The version of the decision rules, which is the byte after the fixed fields of a {@code
 * SessionOpened} record. The highest version in the log so far applies, so an older log replays to
 * its acknowledged decisions. A release with new rules needs a new wire version: then none of its
 * requests can precede such a record.
 */
public final class RulesVersion {
  /** The version of a record without that byte. */
  public static final int FIRST = 1;

  /** Searches the days before the previous one, and releases nothing for an ambiguous fill. */
  public static final int EARLIER_DAYS = 2;

  public static final int CURRENT = EARLIER_DAYS;

  /**
   * The version that a {@code DayPlanned} record implies, because no earlier release wrote one. It
   * precedes every scheduled close, which needs no session.
   */
  public static final int OF_DAY_PLANNED = EARLIER_DAYS;

  private RulesVersion() {}

  /** Returns the version of the {@code SessionOpened} record that {@code input} is on. */
  public static int readVersion(BatchReader input) {
    return input.getBodyLength() > SessionOpenedDecoder.BLOCK_LENGTH
        ? input.getBuffer().getByte(input.getBodyOffset() + SessionOpenedDecoder.BLOCK_LENGTH)
        : FIRST;
  }
}

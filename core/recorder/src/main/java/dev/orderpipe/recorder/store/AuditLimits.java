package dev.orderpipe.recorder.store;

/**
 * The disk space of one sequencer's audit record.
 *
 * @param retentionBytes days before the previous one are kept while the record is at most this
 *     large
 * @param maxBytes at this size the record counts as full, unless it can discard an earlier day
 */
public record AuditLimits(long retentionBytes, long maxBytes) {
  private static final long MAX_FILE_BYTES = 32 << 20;
  private static final int MIN_FILE_COUNT = 16;

  public long getFileBytes() {
    return Math.min(MAX_FILE_BYTES, maxBytes / MIN_FILE_COUNT);
  }
}

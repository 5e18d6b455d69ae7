package dev.orderpipe.storage.index;

import org.jspecify.annotations.Nullable;

/** A reusable copy of one entry of the index. */
public final class FoundEntry {
  int tableId;
  long keyHigh;
  int keyLow;

  /** The next entry of the same hash chain in {@link FoundEntries}. */
  @Nullable FoundEntry next;

  private long sequence;
  private long fingerprint;
  private long tags;

  FoundEntry() {}

  public long getSequence() {
    return sequence;
  }

  public long getFingerprint() {
    return fingerprint;
  }

  public long getTags() {
    return tags;
  }

  /** Returns whether {@link #setValues} has followed {@link #setKey}. */
  boolean hasValues() {
    return sequence != 0;
  }

  void setKey(int tableId, long keyHigh, int keyLow) {
    this.tableId = tableId;
    this.keyHigh = keyHigh;
    this.keyLow = keyLow;
    sequence = 0;
  }

  void setValues(long sequence, long fingerprint, long tags) {
    this.sequence = sequence;
    this.fingerprint = fingerprint;
    this.tags = tags;
  }
}

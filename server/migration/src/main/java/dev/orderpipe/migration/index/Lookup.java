package dev.orderpipe.migration.index;

/** A key in one trading day's index and, once found, its entry. */
public final class Lookup {
  private int day;
  private long keyHigh;
  private int keyLow;
  private long sequence;
  private long fingerprint;
  private long tags;
  private long searchedCount;

  Lookup() {}

  /** Returns the entry's sequence number, or 0 if none was found. */
  public long getSequence() {
    return sequence;
  }

  public long getFingerprint() {
    return fingerprint;
  }

  public long getTags() {
    return tags;
  }

  public int getDay() {
    return day;
  }

  public long getKeyHigh() {
    return keyHigh;
  }

  int getKeyLow() {
    return keyLow;
  }

  /** Returns how many entries the day had when the lookup was resolved. */
  long getSearchedCount() {
    return searchedCount;
  }

  void setSearchedCount(long searchedCount) {
    this.searchedCount = searchedCount;
  }

  boolean isFound() {
    return sequence != 0;
  }

  boolean hasKey(long keyHigh, int keyLow) {
    return this.keyHigh == keyHigh && this.keyLow == keyLow;
  }

  void reset(int day, long keyHigh, int keyLow) {
    this.day = day;
    this.keyHigh = keyHigh;
    this.keyLow = keyLow;
    searchedCount = 0;
    setEntry(0, 0, 0);
  }

  void setEntry(long sequence, long fingerprint, long tags) {
    this.sequence = sequence;
    this.fingerprint = fingerprint;
    this.tags = tags;
  }
}

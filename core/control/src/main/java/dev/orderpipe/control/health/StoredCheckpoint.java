package dev.orderpipe.control.health;

/** A node's newest snapshot on disk. A sequencer reports no digests. */
public record StoredCheckpoint(long index, long inputDigest, long outputDigest) {
  public static final StoredCheckpoint NONE = new StoredCheckpoint(0, 0, 0);
}

package dev.orderpipe.migration.block;

/** Whether a read may wait for the device. */
public enum ReadMode {
  CACHED_ONLY,
  BLOCKING
}

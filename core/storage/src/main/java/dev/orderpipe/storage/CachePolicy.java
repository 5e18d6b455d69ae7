package dev.orderpipe.storage;

/** Whether a new file is left in the page cache. */
public enum CachePolicy {
  /** For files that lookups read. */
  KEEP,

  /** For files that only a recovery reads. A new page of cache costs up to 20 us on a VM. */
  BYPASS
}

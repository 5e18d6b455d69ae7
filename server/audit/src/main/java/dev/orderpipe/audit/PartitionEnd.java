package dev.orderpipe.audit;

import org.jspecify.annotations.Nullable;

/**
 * What is known about the end of a partition's history.
 *
 * @param sequence an export must reach it, because requests through it may have been acknowledged
 * @param uncertainty why later requests may have been acknowledged too, or null if none were
 */
record PartitionEnd(long sequence, @Nullable String uncertainty) {}

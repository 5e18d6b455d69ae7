package dev.orderpipe.protocol.config;

import static dev.orderpipe.protocol.Ranges.checkRange;

import dev.orderpipe.protocol.Limits;

/**
 * The {@code [limits]} table. Each limit applies to one partition or one node.
 *
 * @param maxOpenOrders takes effect only when a partition starts for the first time
 * @param logRetentionMib how much log a sequencer keeps although recovery no longer needs it
 * @param minFreeDiskMib the free disk space below which new orders and transfers are refused
 * @param indexMemoryMib the memory cap of an order replica's request index
 * @param checkpointIntervalRequests bounds a replay. The default is 4 s at 4,000,000 requests/s,
 *     and up to 1,600,000 requests/s the interval of 10 s comes first
 * @param ringMib the size of a node's retransmission ring
 * @param auditRecordMib the most that a sequencer's audit record takes; 0 divides half of the disk
 *     among the machine's sequencers
 */
public record ResourceLimits(
    long maxOpenOrders,
    long logRetentionMib,
    long minFreeDiskMib,
    long indexMemoryMib,
    long checkpointIntervalRequests,
    long ringMib,
    long auditRecordMib) {
  public static final ResourceLimits DEFAULT =
      new ResourceLimits(50_000_000, 1024, 1024, 4096, 16_000_000, 64, 0);

  private static final long MAX_MIB = 1L << 30;

  public ResourceLimits {
    checkRange("max_open_orders", maxOpenOrders, 1, Limits.MAX_OPEN_ORDERS);
    checkRange("log_retention_mib", logRetentionMib, 0, MAX_MIB);
    checkRange("min_free_disk_mib", minFreeDiskMib, 0, MAX_MIB);
    checkRange("index_memory_mib", indexMemoryMib, 64, 1 << 20);
    checkRange("checkpoint_interval_requests", checkpointIntervalRequests, 1000, 40_000_000);
    checkRange("ring_mib", ringMib, 16, 1024);
    checkRange("audit_record_mib", auditRecordMib, 0, MAX_MIB);
  }
}

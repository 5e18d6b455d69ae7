package dev.orderpipe.workload.check;

/**
 * The settings of a cluster that its decisions depend on.
 *
 * @param maxOpenOrders per partition
 */
public record ClusterRules(int partitionCount, long accountCount, long maxOpenOrders) {}

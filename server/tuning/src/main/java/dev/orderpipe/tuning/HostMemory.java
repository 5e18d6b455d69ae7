package dev.orderpipe.tuning;

/**
 * The memory of one machine.
 *
 * @param machineBytes its physical memory, or the limit of the container
 * @param maxHeapBytes the largest Java heap of each of its nodes
 */
public record HostMemory(long machineBytes, long maxHeapBytes) {}

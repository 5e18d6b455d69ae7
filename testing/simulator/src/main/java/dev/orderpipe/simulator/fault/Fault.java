package dev.orderpipe.simulator.fault;

/**
 * A fault that has begun.
 *
 * @param target what it affects, for the trace
 * @param repair ends it, and with it any overlapping fault of the same kind and target
 */
record Fault(Object target, Runnable repair) {}

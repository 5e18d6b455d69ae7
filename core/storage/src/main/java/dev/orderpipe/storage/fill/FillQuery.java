package dev.orderpipe.storage.fill;


/**
 * Selects the fills of one order.
 *
 * @param keyHigh must be uniformly distributed, as a keyed hash is
 * @param orderSequence only later fills count
 */
public record FillQuery(long keyHigh, long keyLow, long orderSequence) {}

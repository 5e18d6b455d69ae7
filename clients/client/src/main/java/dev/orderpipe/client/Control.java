package dev.orderpipe.client;

import dev.orderpipe.protocol.record.KillScope;

/**
 * The controls of one target in one partition. A limit of 0 is not set.
 *
 * @param nextCursor the argument of {@link Request#setControlQuery} for the next control
 * @param target the account, the group, the gateway ID, or else 0
 * @param client the client's name, or "" for another scope
 * @param maxExposure the group's limit or the partition's budget, or -1 for none
 * @param exposure what the group or the partition uses, or 0 for another scope
 * @param maxPriceAgeMillis 0 for the default
 */
public record Control(
    long nextCursor,
    KillScope scope,
    long target,
    String client,
    boolean engaged,
    long maxQuantity,
    long maxValue,
    int collarBasisPoints,
    int maxDuplicates,
    long maxExposure,
    long exposure,
    int ordersPerSecond,
    boolean requiresVenueConfirmation,
    int maxPriceAgeMillis) {}

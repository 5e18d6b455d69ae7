package dev.orderpipe.client;

import dev.orderpipe.protocol.record.KillScope;

/**
 * The kill switch and the order limits of one target. A maximum of 0 is not set.
 *
 * @param nextCursor the argument of {@link Request#setControlQuery} for the next control
 * @param target the account, the gateway ID, or else 0
 * @param client the client's name, or "" for another scope
 */
public record Control(
    long nextCursor,
    KillScope scope,
    long target,
    String client,
    boolean engaged,
    long maxQuantity,
    long maxValue) {}

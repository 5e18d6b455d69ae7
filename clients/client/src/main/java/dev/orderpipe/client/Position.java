package dev.orderpipe.client;

import java.math.BigDecimal;

/**
 * A cash account's long or short position in one symbol.
 *
 * @param quantity positive also in a short position
 * @param claimedQuantity the open quantity of its sells, or of its covering buys
 * @param collateral the cash that a short position reserves, in units of 0.0001
 */
public record Position(
    String symbol,
    boolean isShort,
    BigDecimal quantity,
    BigDecimal claimedQuantity,
    long collateral) {}

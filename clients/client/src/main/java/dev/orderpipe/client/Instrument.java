package dev.orderpipe.client;

import dev.orderpipe.protocol.record.InstrumentStatus;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an instrument query. A symbol that only has a reference price is not listed.
 *
 * @param priceTimeMicros when the reference price was set, since the epoch
 * @param isFresh whether a market order can use the reference price
 */
public record Instrument(
    boolean isListed,
    InstrumentStatus status,
    int multiplier,
    boolean isShortable,
    @Nullable BigDecimal referencePrice,
    long priceTimeMicros,
    boolean isFresh) {}

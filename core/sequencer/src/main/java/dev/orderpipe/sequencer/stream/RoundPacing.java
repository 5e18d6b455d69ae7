package dev.orderpipe.sequencer.stream;

import java.time.Duration;

/**
 * The settings of a {@link RoundPacer}.
 *
 * @param intervalPerDelay the round interval, relative to the pipeline's delay
 * @param firstInterval applies to a new leader until it has measured that delay
 */
public record RoundPacing(double intervalPerDelay, Duration firstInterval, Duration maxInterval) {}

package dev.orderpipe.consensus;

import java.time.Duration;

/**
 * When a leader counts as failed or slow. See journal/slow-leader.md.
 *
 * @param minSilenceMargin how late a heartbeat may be; the margin grows with the observed lateness
 * @param latenessDecay the time constant with which the margin forgets that lateness
 * @param minSlowExcess the least delay, beyond that of its peers, for which a member is slow
 * @param delayWindow the period of that comparison; a result takes at least four
 * @param permitsOverrides whether a successor's probation, and for a severe excess every rule
 *     against flapping, may be overridden. On shared cores, leading alone causes such an excess.
 */
public record DetectionSettings(
    Duration minSilenceMargin,
    Duration latenessDecay,
    Duration minSlowExcess,
    Duration delayWindow,
    boolean permitsOverrides) {
  /** For a polling thread that has a core of its own. */
  public static final DetectionSettings FAST =
      new DetectionSettings(
          Duration.ofMillis(6),
          Duration.ofSeconds(1),
          Duration.ofMillis(1),
          Duration.ofMillis(25),
          /* permitsOverrides= */ true);

  /** For a polling thread that waits for its core. */
  public static final DetectionSettings TOLERANT =
      new DetectionSettings(
          Duration.ofMillis(60),
          Duration.ofSeconds(5),
          Duration.ofMillis(10),
          Duration.ofMillis(100),
          /* permitsOverrides= */ false);

  /** Returns the settings for a polling thread that waits {@code factor} times as long. */
  public DetectionSettings multiplyDelays(int factor) {
    return new DetectionSettings(
        minSilenceMargin.multipliedBy(factor),
        latenessDecay,
        minSlowExcess.multipliedBy(factor),
        delayWindow.multipliedBy(factor),
        permitsOverrides);
  }
}

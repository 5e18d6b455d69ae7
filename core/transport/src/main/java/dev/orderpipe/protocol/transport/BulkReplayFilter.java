package dev.orderpipe.protocol.transport;

import dev.orderpipe.io.Clock;
import java.util.HashSet;
import java.util.Set;

/**
 * Admits each bulk request once. A request must name the current challenge, which changes with each
 * process, whenever the set of admitted requests is full, and after {@link #MAX_AGE_MICROS}.
 * Thread-safe.
 */
final class BulkReplayFilter {
  enum Result {
    ADMITTED,
    OUTDATED_CHALLENGE,
    REPLAY
  }

  static final int REQUESTS_PER_CHALLENGE = 4096;

  /** A process that resumes from a memory snapshot has forgotten the requests since. */
  private static final long MAX_AGE_MICROS = 10_000_000;

  private final Set<Long> admittedTags = new HashSet<>();
  private final Clock clock;
  private long challenge;
  private long challengeStartMicros;

  BulkReplayFilter(long randomChallenge, Clock clock) {
    this.clock = clock;
    challengeStartMicros = clock.getEpochMicros();
    challenge = randomChallenge;
  }

  synchronized long getChallenge() {
    return challenge;
  }

  /** {@code tag} is a part of the request's verified authentication tag. */
  synchronized Result admitRequest(long requestChallenge, long tag) {
    long nowMicros = clock.getEpochMicros();
    if (admittedTags.size() == REQUESTS_PER_CHALLENGE
        || Math.abs(nowMicros - challengeStartMicros) > MAX_AGE_MICROS) {
      admittedTags.clear();
      challenge += nowMicros;
      challengeStartMicros = nowMicros;
    }
    if (requestChallenge != challenge) {
      return Result.OUTDATED_CHALLENGE;
    }
    return admittedTags.add(tag) ? Result.ADMITTED : Result.REPLAY;
  }
}

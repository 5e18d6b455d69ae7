package dev.orderpipe.consensus.recovery;

import dev.orderpipe.protocol.witness.WitnessResponseDecoder;

/**
 * A committed entry that a stage replica has received.
 *
 * @param staleToken 0 if the replica has forgotten no entry, in this or an earlier process
 * @param clockOffsetMicros the replica's wall clock minus this member's
 * @param speculativeIndex a later entry that the replica has received, and that may be uncommitted;
 *     or 0
 */
public record WitnessResponse(
    long index,
    long digest,
    long staleToken,
    long clockOffsetMicros,
    long speculativeIndex,
    long speculativeDigest) {
  static WitnessResponse decode(WitnessResponseDecoder response, long nowEpochMicros) {
    return new WitnessResponse(
        response.logIndex(),
        response.logDigest(),
        response.staleToken(),
        response.epochMicros() - nowEpochMicros,
        response.speculativeIndex(),
        response.speculativeDigest());
  }

  boolean isCurrent() {
    return staleToken == 0;
  }

  /** Returns a response that confirms no log. */
  WitnessResponse asStale() {
    return new WitnessResponse(
        index,
        digest,
        /* staleToken= */ -1,
        clockOffsetMicros,
        speculativeIndex,
        speculativeDigest);
  }

  WitnessResponse withClockOffset(long offsetMicros) {
    return new WitnessResponse(
        index, digest, staleToken, offsetMicros, speculativeIndex, speculativeDigest);
  }
}

package dev.orderpipe.consensus.recovery;

import dev.orderpipe.protocol.witness.WitnessResponseDecoder;

/**
 * A committed entry that a stage replica has received.
 *
 * @param staleToken 0 if the replica has received no later entry, in this or an earlier process
 * @param clockOffsetMicros the replica's wall clock minus this member's
 */
public record WitnessResponse(long index, long digest, long staleToken, long clockOffsetMicros) {
  static WitnessResponse decode(WitnessResponseDecoder response, long nowEpochMicros) {
    return new WitnessResponse(
        response.logIndex(),
        response.logDigest(),
        response.staleToken(),
        response.epochMicros() - nowEpochMicros);
  }

  boolean isCurrent() {
    return staleToken == 0;
  }

  WitnessResponse withClockOffset(long offsetMicros) {
    return new WitnessResponse(index, digest, staleToken, offsetMicros);
  }
}

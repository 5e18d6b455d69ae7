package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.record.ConfigureDecoder;

/**
 * The secret from which index keys are computed. Without it, a client can neither make its ID
 * collide with another's nor skew the distribution of keys that the index relies on.
 */
record HashKey(long high, long low) {
  /** The key of a log whose {@code Configure} record is still to come. */
  static final HashKey NONE = new HashKey(0, 0);

  /** Returns the key after a {@code Configure} record. A second key would lose every ID. */
  HashKey applyConfigure(Buffer buffer, int bodyOffset) {
    if (!equals(NONE)) {
      return this;
    }
    ConfigureDecoder configure =
        new ConfigureDecoder()
            .wrap(
                buffer, bodyOffset, ConfigureDecoder.BLOCK_LENGTH, ConfigureDecoder.SCHEMA_VERSION);
    return new HashKey(configure.hashKeyHigh(), configure.hashKeyLow());
  }
}

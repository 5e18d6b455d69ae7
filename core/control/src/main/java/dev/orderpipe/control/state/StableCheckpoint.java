package dev.orderpipe.control.state;

import java.nio.ByteBuffer;

/** A checkpoint that two nodes of every group have stored with equal digests. */
public record StableCheckpoint(long index, long logDigest, StageDigests digests) {
  /** The empty state before the first batch, which needs no files. */
  public static final StableCheckpoint INITIAL =
      new StableCheckpoint(0, 0, new StageDigests(0, 0, 0));

  static StableCheckpoint readFrom(ByteBuffer input) {
    return new StableCheckpoint(
        input.getLong(),
        input.getLong(),
        new StageDigests(input.getLong(), input.getLong(), input.getLong()));
  }

  void writeTo(ByteBuffer output) {
    output.putLong(index).putLong(logDigest);
    output.putLong(digests.order()).putLong(digests.risk()).putLong(digests.reply());
  }
}

package dev.orderpipe.replica.snapshot;

import dev.orderpipe.replica.stage.StreamPosition;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Identifies one stage's state at a checkpoint: the batch index and both stream digests there. */
public record CheckpointId(long index, long inputDigest, long outputDigest) {
  /** The initial state, which needs no snapshot. */
  public static final CheckpointId INITIAL = of(StreamPosition.INITIAL);

  public static CheckpointId of(StreamPosition position) {
    return new CheckpointId(position.index(), position.inputDigest(), position.outputDigest());
  }

  static CheckpointId readFrom(DataInput input) throws IOException {
    return new CheckpointId(input.readLong(), input.readLong(), input.readLong());
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeLong(index);
    output.writeLong(inputDigest);
    output.writeLong(outputDigest);
  }

  @Override
  public String toString() {
    return "checkpoint " + index;
  }
}

package dev.orderpipe.replica.snapshot;

import dev.orderpipe.replica.stage.StreamPosition;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.IntToLongFunction;

/** Identifies one stage's state at a checkpoint: the batch index and both stream digests there. */
public record CheckpointId(long index, long inputDigest, long outputDigest) {
  /** The initial state, which needs no snapshot. */
  public static final CheckpointId INITIAL = of(StreamPosition.INITIAL);

  public static CheckpointId of(StreamPosition position) {
    return new CheckpointId(position.index(), position.inputDigest(), position.outputDigest());
  }

  /** The first stage consumes the log, and each other stage the output of its predecessor. */
  public static CheckpointId ofStage(
      int stageIndex, long index, long logDigest, IntToLongFunction outputDigests) {
    long inputDigest = stageIndex == 0 ? logDigest : outputDigests.applyAsLong(stageIndex - 1);
    return new CheckpointId(index, inputDigest, outputDigests.applyAsLong(stageIndex));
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

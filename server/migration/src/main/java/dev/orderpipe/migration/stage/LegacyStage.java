package dev.orderpipe.migration.stage;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import java.io.IOException;

/** A state machine of release 0.3.0. It replays a log, and writes no snapshot in its own format. */
public interface LegacyStage extends AutoCloseable {
  /** Starts the disk reads of the next batch, and returns whether that can be applied now. */
  default boolean prepareBatch(BatchReader batch) throws IOException {
    return true;
  }

  /** Applies the record that {@code input} is on, and appends exactly one to {@code output}. */
  void applyRecord(BatchReader input, BatchWriter output) throws IOException;

  /** Appends the record of {@link #applyRecord} that {@code record} is on, for its consumer. */
  default void emitRecord(BatchReader record, BatchWriter output) {
    output.copyRecord(record);
  }

  long getStateHash();

  /** Releases memory, pins and workers without blocking. */
  @Override
  default void close() {}
}

package dev.orderpipe.replica;

import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.replica.stage.BatchApplier;

/** The destination of one loaded stage's output: the next group, or the gateways. */
interface StageOutput extends Agent, MessageHandler {
  /** Takes the output for the batch that {@code applier} has just applied. */
  void onBatchApplied(BatchApplier applier);

  /** Returns the batch through which {@link #doWork} has passed the output to the transport. */
  long getSentIndex();

  default void close() {}
}

package dev.orderpipe.stages.risk;

import static dev.orderpipe.stages.risk.ForwardedRequestReader.MAX_READ_DISTANCE;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.storage.block.RawMemory;
import java.lang.foreign.Arena;

/** Decodes the order stage's output in tests. */
public final class ForwardedRequests {
  private ForwardedRequests() {}

  /** The bytes around the record that {@code input} is on have all bits set. */
  public static ForwardedRequestReader decodeRequest(BatchReader input) {
    try (Arena arena = Arena.ofConfined()) {
      long body =
          arena.allocate(2L * MAX_READ_DISTANCE).fill((byte) -1).address() + MAX_READ_DISTANCE;
      RawMemory.writeBytes(
          input.getBuffer().byteArray(), input.getBodyOffset(), body, input.getBodyLength());
      ForwardedRequestReader request = new ForwardedRequestReader();
      request.read(input.getType(), body, input.getBodyLength());
      return request;
    }
  }
}

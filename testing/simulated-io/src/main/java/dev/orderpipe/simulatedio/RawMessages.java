package dev.orderpipe.simulatedio;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.codec.FrameEncoder;
import java.util.List;

/** Messages with any type code, also one that the transport's API cannot express. */
public final class RawMessages {
  private RawMessages() {}

  /** Returns the code of any {@link MessageType} in half of the cases, and otherwise any byte. */
  public static int readTypeCode(FuzzInput input) {
    return input.readChoice(2) == 0
        ? input.readElement(List.of(MessageType.values())).getCode()
        : input.readChoice(1 << Byte.SIZE);
  }

  public static void appendMessage(Outbox outbox, int typeCode, Buffer body, int length) {
    int offset = outbox.claim(MessageType.LOSS_PROBE, length);

    outbox.getBuffer().putBytes(offset, body, 0, length);
    new FrameEncoder()
        .wrap(outbox.getBuffer(), offset - FrameEncoder.BLOCK_LENGTH)
        .messageType((short) typeCode);
  }
}

package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.BatchDigest;
import dev.orderpipe.protocol.Buffer;
import java.nio.charset.StandardCharsets;

/**
 * The client's name that follows the cause in a throttle, or a kill switch of the scope {@code
 * CLIENT}.
 */
public final class KillSwitchClient {
  private KillSwitchClient() {}

  /** Returns the name in the valid record that {@code input} is on, or "" for another scope. */
  public static String getName(BatchReader input) {
    int offset = getNameOffset(input) + 1;
    int length = input.getBodyOffset() + input.getBodyLength() - offset;
    return length <= 0
        ? ""
        : new String(input.getBuffer().byteArray(), offset, length, StandardCharsets.US_ASCII);
  }

  /** Returns the offset of the name's length byte. */
  public static int getNameOffset(BatchReader input) {
    return CommandValidator.skipTexts(input, 2);
  }

  /** Returns the non-zero hash that stands for the name whose length byte is at {@code offset}. */
  public static long hashName(Buffer buffer, int offset) {
    return BatchDigest.HASHER.hashBytesToLong(
            buffer.byteArray(), offset + 1, buffer.getByte(offset))
        | 1;
  }
}

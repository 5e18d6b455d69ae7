package dev.orderpipe.gateway.fix.codec;

import static dev.orderpipe.gateway.fix.codec.Bytes.SOH;
import static dev.orderpipe.gateway.net.Endpoint.MAX_MESSAGE_BYTES;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the messages in received bytes. The sessions of one thread share an instance. */
public final class MessageReader {
  /** What {@link #readMessage} found. */
  public enum Status {
    /** Nothing was consumed. */
    INCOMPLETE,
    /** Bytes with a wrong length, checksum or syntax were skipped, as FIX prescribes. */
    GARBLED,
    COMPLETE
  }

  static final int MAX_DIGIT_COUNT = 9;
  private static final String MESSAGE_START = "8=FIX";
  private static final int PREFIX_BYTES = FixVersion.FIX_4_4.prefix.length;
  private static final String CHECKSUM_PREFIX = "10=";
  private static final int TRAILER_BYTES = "10=000\001".length();

  private final InboundMessage message = new InboundMessage();

  /** Returns the message that {@link #readMessage} has just found complete. */
  public InboundMessage getMessage() {
    return message;
  }

  /**
   * Consumes at most one message of {@code input}, which must have an array.
   *
   * @param expectedVersion null if any supported version may follow
   */
  public Status readMessage(ByteBuffer input, @Nullable FixVersion expectedVersion)
      throws FramingException {
    int start = input.position();
    if (input.remaining() <= PREFIX_BYTES + MAX_DIGIT_COUNT) {
      return Status.INCOMPLETE;
    }
    FixVersion version = expectedVersion == null ? guessVersion(input) : expectedVersion;
    if (!hasPrefix(input, version)) {
      if (hasText(input, start, MESSAGE_START)
          && !hasText(input, start, "8=" + version.beginString + (char) SOH)) {
        throw new FramingException(
            "BeginString(8) must be "
                + (expectedVersion == null ? "FIX.4.2 or FIX.4.4" : version.beginString));
      }
      return skipToNextMessage(input, start);
    }
    int bodyLength = readNumber(input.position(start + PREFIX_BYTES), SOH);
    if (bodyLength < 0) {
      return skipToNextMessage(input, start);
    }
    int bodyStart = input.position();
    int bodyEnd = bodyStart + bodyLength;
    int end = bodyEnd + TRAILER_BYTES;
    if (end - start > MAX_MESSAGE_BYTES) {
      throw new FramingException("a message exceeds " + MAX_MESSAGE_BYTES + " bytes");
    }
    if (end > input.limit()) {
      input.position(start);
      return Status.INCOMPLETE;
    }
    if (!hasValidTrailer(input, start, bodyEnd)) {
      return skipToNextMessage(input, start);
    }
    message.setHeader(version, end - start);
    return message.tryParseBody(input, bodyStart, bodyLength) ? Status.COMPLETE : Status.GARBLED;
  }

  /** Reads the result of {@link InboundMessage#copyBody}, or throws {@link FieldException}. */
  public InboundMessage parseBody(ByteBuffer body) {
    try {
      if (message.tryParseBody(body, body.position(), body.remaining())) {
        return message;
      }
    } catch (FramingException _) {
      // It has too many fields for a message that was received.
    }
    throw FieldException.forIncorrectFormat(FIX44Tags.MsgType, "the start of a list of fields");
  }

  private static boolean hasPrefix(ByteBuffer input, FixVersion version) {
    int start = input.arrayOffset() + input.position();
    return Arrays.equals(
        input.array(), start, start + PREFIX_BYTES, version.prefix, 0, PREFIX_BYTES);
  }

  private static FixVersion guessVersion(ByteBuffer input) {
    return hasText(input, input.position(), "8=" + FixVersion.FIX_4_2.beginString)
        ? FixVersion.FIX_4_2
        : FixVersion.FIX_4_4;
  }

  private static boolean hasValidTrailer(ByteBuffer input, int start, int bodyEnd) {
    if (!hasText(input, bodyEnd, CHECKSUM_PREFIX)) {
      return false;
    }
    int checksum =
        Bytes.computeChecksum(
            input.array(), input.arrayOffset() + start, input.arrayOffset() + bodyEnd);
    return readNumber(input.position(bodyEnd + CHECKSUM_PREFIX.length()), SOH) == checksum
        && input.position() == bodyEnd + TRAILER_BYTES;
  }

  private static Status skipToNextMessage(ByteBuffer input, int start) {
    int index = start + 1;
    while (index + MESSAGE_START.length() <= input.limit()
        && !hasText(input, index, MESSAGE_START)) {
      index++;
    }
    input.position(index);
    return Status.GARBLED;
  }

  /** Consumes digits and their {@code terminator}. Returns -1 for any other input. */
  private static int readNumber(ByteBuffer input, byte terminator) {
    int number = 0;
    for (int digitCount = 0; digitCount <= MAX_DIGIT_COUNT && input.hasRemaining(); digitCount++) {
      byte character = input.get();
      if (!Bytes.isDigit(character)) {
        return character == terminator && digitCount > 0 ? number : -1;
      }
      number = 10 * number + (character - '0');
    }
    return -1;
  }

  private static boolean hasText(ByteBuffer input, int offset, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (input.get(offset + index) != text.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}

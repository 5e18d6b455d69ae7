package dev.orderpipe.gateway.fix.codec;

import static dev.orderpipe.gateway.net.Endpoint.MAX_MESSAGE_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.FIXValueOverflowException;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The only parser of received bytes. The sessions of one thread share an instance. */
public final class MessageReader {
  /** What {@link #readMessage} found. */
  public enum Status {
    /** Nothing was consumed. */
    INCOMPLETE,
    /** Bytes with a wrong length, checksum or syntax were skipped, as FIX prescribes. */
    GARBLED,
    COMPLETE
  }

  private static final int MAX_FIELD_COUNT = 256;
  private static final int MAX_DIGIT_COUNT = 9;
  private static final byte SOH = 1;
  private static final String MESSAGE_START = "8=FIX";
  private static final int PREFIX_BYTES = FixVersion.FIX_4_4.prefix.length();
  private static final String CHECKSUM_PREFIX = "10=";
  private static final int TRAILER_BYTES = "10=000\001".length();

  private final FIXMessage fields = new FIXMessage(MAX_FIELD_COUNT, MAX_MESSAGE_BYTES);
  private final InboundMessage message = new InboundMessage(fields);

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
    if (!hasText(input, start, version.prefix)) {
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
    int limit = input.limit();
    if (end > limit) {
      input.position(start);
      return Status.INCOMPLETE;
    }
    if (!hasValidTrailer(input, start, bodyEnd)) {
      return skipToNextMessage(input, start);
    }
    try {
      if (!readFields(input.position(bodyStart).limit(bodyEnd))) {
        return Status.GARBLED;
      }
      message.indexFields(version, end - start);
      return Status.COMPLETE;
    } catch (FIXValueOverflowException e) {
      throw new IllegalStateException("a value is shorter than its message", e);
    } finally {
      input.limit(limit).position(end);
    }
  }

  static int computeChecksum(byte[] bytes, int start, int end) {
    int sum = 0;
    for (int index = start; index < end; index++) {
      sum += bytes[index];
    }
    return sum & 0xff;
  }

  private static FixVersion guessVersion(ByteBuffer input) {
    return hasText(input, input.position(), "8=" + FixVersion.FIX_4_2.beginString)
        ? FixVersion.FIX_4_2
        : FixVersion.FIX_4_4;
  }

  private boolean readFields(ByteBuffer body) throws FramingException, FIXValueOverflowException {
    message.clearFields();
    while (body.hasRemaining()) {
      if (fields.getFieldCount() == MAX_FIELD_COUNT) {
        throw new FramingException("a message exceeds " + MAX_FIELD_COUNT + " fields");
      }
      int tag = readNumber(body, (byte) '=');
      if (tag < 0
          || !(getLengthTag(tag) == 0 ? fields.addField(tag).get(body) : readData(tag, body))) {
        return false;
      }
    }
    return fields.indexOf(FIX44Tags.MsgType) == 0 && !fields.valueAt(0).isEmpty();
  }

  /** A data field may contain the delimiter, so the field before it has its length. */
  private boolean readData(int tag, ByteBuffer body) {
    int lengthIndex = fields.getFieldCount() - 1;
    if (lengthIndex < 0 || fields.tagAt(lengthIndex) != getLengthTag(tag)) {
      return false;
    }
    FIXValue lengthText = fields.valueAt(lengthIndex);
    long length = ValueParser.parseDigits(lengthText, 0, lengthText.length());
    if (length < 0 || length >= body.remaining()) {
      return false;
    }
    byte[] data = new byte[(int) length];
    body.get(data);
    fields.addField(tag).setString(new String(data, ISO_8859_1));
    return body.get() == SOH;
  }

  /** Covers the data fields of the supported messages. Returns 0 for any other tag. */
  private static int getLengthTag(int tag) {
    return switch (tag) {
      case FIX44Tags.SecureData,
          FIX44Tags.RawData,
          FIX44Tags.XmlData,
          FIX44Tags.EncodedIssuer,
          FIX44Tags.EncodedSecurityDesc,
          FIX44Tags.EncodedText,
          FIX44Tags.EncodedUnderlyingIssuer,
          FIX44Tags.EncodedUnderlyingSecurityDesc ->
          tag - 1;
      case FIX44Tags.Signature -> FIX44Tags.SignatureLength;
      default -> 0;
    };
  }

  private static boolean hasValidTrailer(ByteBuffer input, int start, int bodyEnd) {
    if (!hasText(input, bodyEnd, CHECKSUM_PREFIX)) {
      return false;
    }
    int checksum =
        computeChecksum(input.array(), input.arrayOffset() + start, input.arrayOffset() + bodyEnd);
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
      if (!ValueParser.isDigit(character)) {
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

package dev.orderpipe.gateway.fix.codec;

import static dev.orderpipe.gateway.net.Endpoint.MAX_MESSAGE_BYTES;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.FIXValueOverflowException;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.ByteBuffer;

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
  private static final String BEGIN_STRING = "8=FIX.4.4\001";
  private static final String HEADER = BEGIN_STRING + "9=";
  private static final String CHECKSUM_PREFIX = "10=";
  private static final int TRAILER_BYTES = "10=000\001".length();

  private final FIXMessage fields = new FIXMessage(MAX_FIELD_COUNT, MAX_MESSAGE_BYTES);
  private final InboundMessage message = new InboundMessage(fields);

  /** Returns the message that {@link #readMessage} has just found complete. */
  public InboundMessage getMessage() {
    return message;
  }

  /** Consumes at most one message of {@code input}. */
  public Status readMessage(ByteBuffer input) throws FramingException {
    int start = input.position();
    if (input.remaining() <= HEADER.length() + MAX_DIGIT_COUNT) {
      return Status.INCOMPLETE;
    }
    if (!hasText(input, start, HEADER)) {
      if (hasText(input, start, MESSAGE_START) && !hasText(input, start, BEGIN_STRING)) {
        throw new FramingException("BeginString(8) must be FIX.4.4");
      }
      return skipToNextMessage(input, start);
    }
    int bodyLength = readNumber(input.position(start + HEADER.length()), SOH);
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
    message.setByteCount(end - start);
    try {
      return readFields(input.position(bodyStart).limit(bodyEnd))
          ? Status.COMPLETE
          : Status.GARBLED;
    } catch (FIXValueOverflowException e) {
      throw new IllegalStateException("a value is shorter than its message", e);
    } finally {
      input.limit(limit).position(end);
    }
  }

  private boolean readFields(ByteBuffer body) throws FramingException, FIXValueOverflowException {
    fields.reset();
    while (body.hasRemaining()) {
      if (fields.getFieldCount() == MAX_FIELD_COUNT) {
        throw new FramingException("a message exceeds " + MAX_FIELD_COUNT + " fields");
      }
      int tag = readNumber(body, (byte) '=');
      if (tag < 0
          || !(getLengthTag(tag) == 0 ? fields.addField(tag).get(body) : skipData(tag, body))) {
        return false;
      }
    }
    return fields.indexOf(FIX44Tags.MsgType) == 0 && !fields.valueAt(0).isEmpty();
  }

  /** A data field may contain the delimiter. No such field is read, so only its tag is kept. */
  private boolean skipData(int tag, ByteBuffer body) {
    int lengthIndex = fields.getFieldCount() - 1;
    if (lengthIndex < 0 || fields.tagAt(lengthIndex) != getLengthTag(tag)) {
      return false;
    }
    FIXValue lengthText = fields.valueAt(lengthIndex);
    long length = ValueParser.parseDigits(lengthText, 0, lengthText.length());
    fields.addField(tag).reset();
    return length >= 0
        && length < body.remaining()
        && body.position(body.position() + (int) length).get() == SOH;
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
    int sum = 0;
    for (int index = start; index < bodyEnd; index++) {
      sum += input.get(index);
    }
    return readNumber(input.position(bodyEnd + CHECKSUM_PREFIX.length()), SOH) == (sum & 0xff)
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

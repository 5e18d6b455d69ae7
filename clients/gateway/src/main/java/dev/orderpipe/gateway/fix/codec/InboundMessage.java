package dev.orderpipe.gateway.fix.codec;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.net.Endpoint;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a received message, valid until the next one is read. A getter throws {@link
 * FieldException} if its field is repeated, empty or malformed, so no field has two readings.
 */
public final class InboundMessage {
  /** The type of a message whose MsgType(35) is longer than one character. */
  public static final char OTHER_TYPE = 0;

  /** Above every tag of FIX 4.4. */
  static final int TAG_LIMIT = 1024;

  private static final int MAX_FIELD_COUNT = 256;
  private static final short ABSENT = 0;
  private static final short REPEATED = -1;

  /** A field's index plus 1, or one of the two constants. */
  private final short[] positionsByTag = new short[TAG_LIMIT];

  /** The body, a delimiter that ends every search, and padding for the search's last word. */
  private final byte[] bytes = new byte[Endpoint.MAX_MESSAGE_BYTES + Long.BYTES];

  private final FieldValue body = new FieldValue(bytes);
  private final int[] tags = new int[MAX_FIELD_COUNT];
  private final FieldValue[] values = new FieldValue[MAX_FIELD_COUNT];
  private final TimestampParser timestampParser = new TimestampParser();
  private int fieldCount;
  private FixVersion version = FixVersion.FIX_4_4;
  private int byteCount;

  InboundMessage() {
    Arrays.setAll(values, _ -> new FieldValue(bytes));
  }

  void setHeader(FixVersion messageVersion, int messageBytes) {
    version = messageVersion;
    byteCount = messageBytes;
  }

  /** Returns false unless the body is a list of fields that starts with MsgType(35). */
  boolean tryParseBody(ByteBuffer input, int bodyStart, int bodyLength) throws FramingException {
    for (; fieldCount > 0; fieldCount--) {
      positionsByTag[Math.min(tags[fieldCount - 1], TAG_LIMIT - 1)] = ABSENT;
    }
    input.get(bodyStart, bytes, 0, bodyLength);
    bytes[bodyLength] = Bytes.SOH;
    for (int index = 0; index < bodyLength; ) {
      int tagStart = index;
      int tag = 0;
      for (; Bytes.isDigit(bytes[index]); index++) {
        tag = 10 * tag + (bytes[index] - '0');
      }
      if (index == tagStart
          || index - tagStart > MessageReader.MAX_DIGIT_COUNT
          || bytes[index] != '=') {
        return false;
      }
      long end = findValueEnd(tag, index + 1);
      if (end >= bodyLength || bytes[(int) end] != Bytes.SOH) {
        return false;
      }
      addField(tag, index + 1, (int) end);
      index = (int) end + 1;
    }
    return fieldCount > 0 && tags[0] == FIX44Tags.MsgType && !values[0].isEmpty();
  }

  /**
   * Replaces the content of {@code target} by the fields from MsgType(35) on, without the trailer.
   */
  public void copyBody(FieldValue target) {
    body.end = values[fieldCount - 1].end + 1;
    target.clear().appendText(body);
  }

  public FixVersion getVersion() {
    return version;
  }

  public int getByteCount() {
    return byteCount;
  }

  public FieldValue getTypeText() {
    return values[0];
  }

  public char getType() {
    return getTypeText().length() == 1 ? getTypeText().charAt(0) : OTHER_TYPE;
  }

  public int getFieldCount() {
    return fieldCount;
  }

  public int getTag(int index) {
    return tags[index];
  }

  /** Unlike the other getters, it permits a repeated or empty field. */
  public FieldValue getValueAt(int index) {
    return values[index];
  }

  /** {@code tag} must be one of FIX 4.4. */
  public @Nullable FieldValue findValue(int tag) {
    int index = positionsByTag[tag] - 1;
    if (positionsByTag[tag] == ABSENT) {
      return null;
    }
    if (positionsByTag[tag] == REPEATED) {
      throw new FieldException(
          tag, SessionRejectReasonValues.TagAppearsMoreThanOnce, "appears more than once");
    }
    if (values[index].isEmpty()) {
      throw new FieldException(
          tag, SessionRejectReasonValues.TagSpecifiedWithoutAValue, "has no value");
    }
    return values[index];
  }

  public FieldValue getValue(int tag) {
    FieldValue value = findValue(tag);
    if (value == null) {
      throw new FieldException(tag, SessionRejectReasonValues.RequiredTagMissing, "is missing");
    }
    return value;
  }

  /** Returns a value that must be one of the characters of {@code validCodes}. */
  public char getCode(int tag, String validCodes) {
    FieldValue value = getValue(tag);
    if (value.length() != 1 || validCodes.indexOf(value.charAt(0)) < 0) {
      throw FieldException.forIncorrectValue(tag, "one of the characters " + validCodes);
    }
    return value.charAt(0);
  }

  /** Returns false for an absent flag. */
  public boolean getFlag(int tag) {
    return findValue(tag) != null && getCode(tag, "YN") == 'Y';
  }

  public long getUnsignedLong(int tag) {
    FieldValue value = getValue(tag);
    long number = value.parseDigits(0, value.length());
    if (number < 0) {
      throw FieldException.forIncorrectFormat(tag, "an unsigned integer");
    }
    return number;
  }

  public long getEpochMillis(int tag) {
    return getEpochMicros(tag) / 1000;
  }

  public long getEpochMicros(int tag) {
    long epochMicros = timestampParser.parseEpochMicros(getValue(tag));
    if (epochMicros < 0) {
      throw FieldException.forIncorrectFormat(tag, "a UTC time such as 20270108-17:00:00.000");
    }
    return epochMicros;
  }

  /** A data field may contain the delimiter, so the field before it has its length. */
  private long findValueEnd(int tag, int start) {
    int lengthTag = getLengthTag(tag);
    if (lengthTag == 0) {
      return Bytes.findDelimiter(bytes, start);
    }
    FieldValue lengthText =
        fieldCount > 0 && tags[fieldCount - 1] == lengthTag ? values[fieldCount - 1] : null;
    long length = lengthText == null ? -1 : lengthText.parseDigits(0, lengthText.length());
    return length < 0 ? Long.MAX_VALUE : start + length;
  }

  private void addField(int tag, int start, int end) throws FramingException {
    if (fieldCount == MAX_FIELD_COUNT) {
      throw new FramingException("a message exceeds " + MAX_FIELD_COUNT + " fields");
    }
    tags[fieldCount] = tag;
    values[fieldCount].start = start;
    values[fieldCount].end = end;
    fieldCount++;
    if (tag < TAG_LIMIT) {
      positionsByTag[tag] = positionsByTag[tag] == ABSENT ? (short) fieldCount : REPEATED;
    }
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
}

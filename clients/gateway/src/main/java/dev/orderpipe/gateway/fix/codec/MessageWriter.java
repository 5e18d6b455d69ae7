package dev.orderpipe.gateway.fix.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXTimestamp;
import com.paritytrading.philadelphia.FIXValue;
import dev.orderpipe.gateway.net.Endpoint;
import java.nio.ByteBuffer;

/**
 * Encodes one message at a time. Its result is valid until the next call. The header starts with
 * the tags 8, 9, 35, 49, 56, 34 and 52, in that order. The sessions of one thread share an
 * instance.
 */
public final class MessageWriter {
  /** An error text can quote a received value. */
  private static final int MAX_VALUE_BYTES = 2 * Endpoint.MAX_MESSAGE_BYTES;

  public static final int MAX_ENCODED_BYTES = 3 * MAX_VALUE_BYTES;

  private static final int MAX_FIELD_COUNT = 64;
  private static final byte SOH = 1;

  /** The body is written first, and then what precedes it, backward from here. */
  private static final int BODY_OFFSET = 32;

  private static final int TRAILER_BYTES = "10=000\001".length();
  private static final byte[] TYPE_TAG = encodeText("35=");
  private static final byte[] TIME_TAG = encodeText("52=");
  private static final byte[] CHECKSUM_TAG = encodeText("10=");
  private static final byte[] RESEND_TAGS = encodeText("43=Y\001122=");

  /** The fields from MsgType(35) to MsgSeqNum(34). */
  private static final int FIELD_COUNT_BEFORE_TIME = 4;

  /** The part of a session's header that is the same in all its messages. */
  public static final class Addressing {
    private final FixVersion version;
    private final byte[] bytes;

    public Addressing(FixVersion version, String senderCompId, String targetCompId) {
      this.version = version;
      bytes = encodeText("\00149=" + senderCompId + "\00156=" + targetCompId + "\00134=");
    }

    public FixVersion getVersion() {
      return version;
    }
  }

  private final FIXMessage fields = new FIXMessage(MAX_FIELD_COUNT, MAX_VALUE_BYTES);
  private final FIXMessage convertedFields = new FIXMessage(MAX_FIELD_COUNT, MAX_VALUE_BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(MAX_ENCODED_BYTES);
  private final FIXTimestamp timestamp = new FIXTimestamp();
  private final FIXValue sendingTime = new FIXValue(32);
  private final FIXValue number = new FIXValue(32);
  private long sendingMillis = -1;
  private char type;

  public void setSendingTime(long epochMillis) {
    if (epochMillis != sendingMillis) {
      sendingMillis = epochMillis;
      timestamp.setEpochMilli(epochMillis);
      sendingTime.setTimestampMillis(timestamp);
    }
  }

  public CharSequence getSendingTime() {
    return sendingTime;
  }

  /** Returns a FIX 4.4 message to which the caller adds further header fields, and the body. */
  public FIXMessage beginMessage(char messageType) {
    type = messageType;
    fields.reset();
    return fields;
  }

  public ByteBuffer encodeMessage(Addressing addressing, long sequenceNumber) {
    output.clear().position(BODY_OFFSET).put(TYPE_TAG).put((byte) type).put(addressing.bytes);
    number.setInt(sequenceNumber);
    number.put(output);
    sendingTime.put(output.put(TIME_TAG));
    if (addressing.version == FixVersion.FIX_4_2) {
      Fix42Converter.convertFields(fields, convertedFields);
      convertedFields.put(output);
    } else {
      fields.put(output);
    }
    return frameBody(addressing.version);
  }

  /** Returns the MsgType(35) of {@code original}, an earlier result that starts at index 0. */
  public static char readType(ByteBuffer original) {
    return (char) original.get(skipFields(original, 0, 2) + TYPE_TAG.length);
  }

  /** Returns {@code original} with PossDupFlag(43), and its time as OrigSendingTime(122). */
  public ByteBuffer encodeResend(Addressing addressing, ByteBuffer original) {
    int bodyStart = skipFields(original, 0, 2);
    int timeStart = skipFields(original, bodyStart, FIELD_COUNT_BEFORE_TIME) + TIME_TAG.length;
    output.clear().position(BODY_OFFSET).put(original.slice(bodyStart, timeStart - bodyStart));
    sendingTime.put(output);
    output.put(RESEND_TAGS);
    output.put(original.slice(timeStart, original.limit() - TRAILER_BYTES - timeStart));
    return frameBody(addressing.version);
  }

  private ByteBuffer frameBody(FixVersion version) {
    byte[] bytes = output.array();
    int bodyEnd = output.position();
    int start = BODY_OFFSET;
    bytes[--start] = SOH;
    for (int length = bodyEnd - BODY_OFFSET; length > 0; length /= 10) {
      bytes[--start] = (byte) ('0' + length % 10);
    }
    for (int index = version.prefix.length() - 1; index >= 0; index--) {
      bytes[--start] = (byte) version.prefix.charAt(index);
    }
    number.setCheckSum(MessageReader.computeChecksum(bytes, start, bodyEnd));
    number.put(output.put(CHECKSUM_TAG));
    return output.flip().position(start);
  }

  private static int skipFields(ByteBuffer message, int start, int fieldCount) {
    int index = start;
    for (int count = 0; count < fieldCount; index++) {
      count += message.get(index) == SOH ? 1 : 0;
    }
    return index;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(ISO_8859_1);
  }
}

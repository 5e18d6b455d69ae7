package dev.orderpipe.gateway.fix.codec;

import static dev.orderpipe.gateway.fix.codec.Bytes.SOH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.net.Endpoint;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Encodes one message at a time, from the fields of FIX 4.4. Its header starts with the tags 8, 9,
 * 35, 49, 56, 34 and 52, in that order. The sessions of one thread share an instance.
 */
public final class MessageWriter {
  /** A report can repeat received values, and its text can quote them again. */
  public static final int MAX_ENCODED_BYTES = 6 * Endpoint.MAX_MESSAGE_BYTES;

  private static final DateTimeFormatter SECOND_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.000").withZone(ZoneOffset.UTC);

  /** The body is written first, and then what precedes it, backward from here. */
  private static final int BODY_OFFSET = 32;

  private static final int CHECKSUM_DIGITS = 3;
  private static final int TRAILER_BYTES = "10=000\001".length();

  /** Each tag's digits and equals sign, padded with zeros. */
  private static final long[] TAG_WORDS =
      IntStream.range(0, InboundMessage.TAG_LIMIT)
          .mapToLong(tag -> Bytes.getWord(Arrays.copyOf(encodeText(tag + "="), Long.BYTES), 0))
          .toArray();

  /** The part of a session's header that is the same in all its messages. */
  public static final class Addressing {
    private final FixVersion version;
    private final byte[] compIdFields;

    public Addressing(FixVersion version, String senderCompId, String targetCompId) {
      this.version = version;
      compIdFields = encodeText("49=" + senderCompId + "\00156=" + targetCompId + "\001");
    }

    public FixVersion getVersion() {
      return version;
    }
  }

  private final byte[] bytes = new byte[MAX_ENCODED_BYTES];
  private final ByteBuffer message = ByteBuffer.wrap(bytes);
  private final FieldValue sendingTime = new FieldValue();
  private long sendingMillis = Long.MIN_VALUE;
  private FixVersion version = FixVersion.FIX_4_4;
  private int end;

  public void setSendingTime(long epochMillis) {
    if (epochMillis / 1000 != sendingMillis / 1000) {
      sendingTime.clear().appendText(SECOND_FORMAT.format(Instant.ofEpochMilli(epochMillis)));
    }
    if (epochMillis != sendingMillis) {
      sendingMillis = epochMillis;
      Bytes.putDigits(sendingTime.bytes, sendingTime.end - 3, sendingTime.end, epochMillis);
    }
  }

  public FieldValue getSendingTime() {
    return sendingTime;
  }

  /** The caller adds further header fields and the body, and then calls {@link #finishMessage}. */
  public MessageWriter beginMessage(char type, Addressing addressing, long sequenceNumber) {
    version = addressing.version;
    end = BODY_OFFSET;
    addCharacter(FIX44Tags.MsgType, type);
    return addHeader(addressing, sequenceNumber);
  }

  /** For a {@code type} of two characters. */
  public MessageWriter beginMessage(String type, Addressing addressing, long sequenceNumber) {
    version = addressing.version;
    end = BODY_OFFSET;
    addText(FIX44Tags.MsgType, type);
    return addHeader(addressing, sequenceNumber);
  }

  private MessageWriter addHeader(Addressing addressing, long sequenceNumber) {
    appendBytes(addressing.compIdFields, 0, addressing.compIdFields.length);
    return addNumber(FIX44Tags.MsgSeqNum, sequenceNumber)
        .addText(FIX44Tags.SendingTime, sendingTime);
  }

  /** Omits an empty {@code text}. */
  public MessageWriter addText(int tag, FieldValue text) {
    if (!text.isEmpty() && tryBeginField(tag)) {
      appendBytes(text.bytes, text.start, text.end);
      bytes[end++] = SOH;
    }
    return this;
  }

  /** Omits an empty {@code text}. */
  public MessageWriter addText(int tag, String text) {
    if (!text.isEmpty() && tryBeginField(tag)) {
      for (int index = 0; index < text.length(); index++) {
        bytes[end++] = (byte) text.charAt(index);
      }
      bytes[end++] = SOH;
    }
    return this;
  }

  /** {@code value} must not be negative. */
  public MessageWriter addNumber(int tag, long value) {
    long number = isFix42() ? Fix42Codes.convertNumber(tag, value) : value;
    if (number != Fix42Codes.OMITTED && tryBeginField(tag)) {
      end = Bytes.putNumber(bytes, end, number);
      bytes[end++] = SOH;
    }
    return this;
  }

  public MessageWriter addDecimal(int tag, BigDecimal number) {
    return addText(tag, number.stripTrailingZeros().toPlainString());
  }

  public MessageWriter addCharacter(int tag, char value) {
    if (tryBeginField(tag)) {
      bytes[end++] = (byte) (isFix42() ? Fix42Codes.convertCharacter(tag, value) : value);
      bytes[end++] = SOH;
    }
    return this;
  }

  public MessageWriter addFlag(int tag) {
    return addCharacter(tag, 'Y');
  }

  public MessageWriter addExecutionStatus(char execType, char orderStatus) {
    if (isFix42()) {
      addCharacter(Fix42Codes.EXEC_TRANS_TYPE, Fix42Codes.getTransactionType(execType));
    }
    addCharacter(
        FIX44Tags.ExecType,
        isFix42() ? Fix42Codes.convertExecType(execType, orderStatus) : execType);
    return addCharacter(
        FIX44Tags.OrdStatus,
        isFix42() ? Fix42Codes.convertOrderStatus(execType, orderStatus) : orderStatus);
  }

  /** Returns the encoded message, which is valid until the next one is begun. */
  public ByteBuffer finishMessage() {
    int start = BODY_OFFSET;
    bytes[--start] = SOH;
    for (int length = end - BODY_OFFSET; length > 0; length /= 10) {
      bytes[--start] = (byte) ('0' + length % 10);
    }
    start -= version.prefix.length;
    System.arraycopy(version.prefix, 0, bytes, start, version.prefix.length);
    int checksum = Bytes.computeChecksum(bytes, start, end);
    tryBeginField(FIX44Tags.CheckSum);
    Bytes.putDigits(bytes, end, end + CHECKSUM_DIGITS, checksum);
    bytes[end + CHECKSUM_DIGITS] = SOH;
    return message.limit(end + CHECKSUM_DIGITS + 1).position(start);
  }

  /** Returns the MsgType(35) of {@code original}, an earlier result that starts at index 0. */
  public static char readType(ByteBuffer original) {
    int index = skipFields(original, 2) + "35=".length();
    return original.get(index + 1) == SOH ? (char) original.get(index) : InboundMessage.OTHER_TYPE;
  }

  /** Returns {@code original} with PossDupFlag(43), and its time as OrigSendingTime(122). */
  public ByteBuffer encodeResend(Addressing addressing, ByteBuffer original) {
    int timeStart = skipFields(original, 6);
    version = addressing.version;
    end = BODY_OFFSET;
    appendBytes(original, skipFields(original, 2), timeStart);
    addText(FIX44Tags.SendingTime, sendingTime).addFlag(FIX44Tags.PossDupFlag);
    tryBeginField(FIX44Tags.OrigSendingTime);
    appendBytes(original, timeStart + "52=".length(), original.limit() - TRAILER_BYTES);
    return finishMessage();
  }

  public boolean isFix42() {
    return version == FixVersion.FIX_4_2;
  }

  /** Returns false if the message's version lacks {@code tag}. */
  private boolean tryBeginField(int tag) {
    if (tag > Fix42Codes.MAX_TAG && isFix42()) {
      return false;
    }
    Bytes.putWord(bytes, end, TAG_WORDS[tag]);
    end += Long.BYTES - Long.numberOfLeadingZeros(TAG_WORDS[tag]) / Byte.SIZE;
    return true;
  }

  private void appendBytes(byte[] source, int sourceStart, int sourceEnd) {
    System.arraycopy(source, sourceStart, bytes, end, sourceEnd - sourceStart);
    end += sourceEnd - sourceStart;
  }

  private void appendBytes(ByteBuffer source, int sourceStart, int sourceEnd) {
    source.get(sourceStart, bytes, end, sourceEnd - sourceStart);
    end += sourceEnd - sourceStart;
  }

  /** Returns the index after the first {@code fieldCount} fields. */
  private static int skipFields(ByteBuffer original, int fieldCount) {
    int index = 0;
    for (int count = 0; count < fieldCount; index++) {
      count += original.get(index) == SOH ? 1 : 0;
    }
    return index;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(ISO_8859_1);
  }
}

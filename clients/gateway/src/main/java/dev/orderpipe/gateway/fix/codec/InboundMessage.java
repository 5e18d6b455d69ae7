package dev.orderpipe.gateway.fix.codec;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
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

  private static final short ABSENT = 0;
  private static final short REPEATED = -1;

  /** A field's index plus 1, or one of the two constants. */
  private final short[] positionsByTag = new short[TAG_LIMIT];

  private final FIXMessage fields;
  private FixVersion version = FixVersion.FIX_4_4;
  private int byteCount;

  InboundMessage(FIXMessage fields) {
    this.fields = fields;
  }

  /** Call it when all fields have been read. */
  void indexFields(FixVersion messageVersion, int messageBytes) {
    version = messageVersion;
    byteCount = messageBytes;
    for (int index = 0; index < fields.getFieldCount(); index++) {
      int tag = fields.tagAt(index);
      if (tag < TAG_LIMIT) {
        positionsByTag[tag] = positionsByTag[tag] == ABSENT ? (short) (index + 1) : REPEATED;
      }
    }
  }

  void clearFields() {
    for (int index = 0; index < fields.getFieldCount(); index++) {
      positionsByTag[Math.min(fields.tagAt(index), TAG_LIMIT - 1)] = ABSENT;
    }
    fields.reset();
  }

  public FixVersion getVersion() {
    return version;
  }

  public int getByteCount() {
    return byteCount;
  }

  public FIXValue getTypeText() {
    return fields.valueAt(0);
  }

  public char getType() {
    return getTypeText().length() == 1 ? getTypeText().charAt(0) : OTHER_TYPE;
  }

  public int getFieldCount() {
    return fields.getFieldCount();
  }

  public int getTag(int index) {
    return fields.tagAt(index);
  }

  FIXValue getValueAt(int index) {
    return fields.valueAt(index);
  }

  /** {@code tag} must be one of FIX 4.4. */
  public @Nullable FIXValue findValue(int tag) {
    int index = positionsByTag[tag] - 1;
    if (positionsByTag[tag] == ABSENT) {
      return null;
    }
    if (positionsByTag[tag] == REPEATED) {
      throw new FieldException(
          tag, SessionRejectReasonValues.TagAppearsMoreThanOnce, "appears more than once");
    }
    if (fields.valueAt(index).isEmpty()) {
      throw new FieldException(
          tag, SessionRejectReasonValues.TagSpecifiedWithoutAValue, "has no value");
    }
    return fields.valueAt(index);
  }

  public FIXValue getValue(int tag) {
    FIXValue value = findValue(tag);
    if (value == null) {
      throw new FieldException(tag, SessionRejectReasonValues.RequiredTagMissing, "is missing");
    }
    return value;
  }

  /** Returns a value that must be one of the characters of {@code validCodes}. */
  public char getCode(int tag, String validCodes) {
    FIXValue value = getValue(tag);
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
    FIXValue value = getValue(tag);
    long number = ValueParser.parseDigits(value, 0, value.length());
    if (number < 0) {
      throw FieldException.forIncorrectFormat(tag, "an unsigned integer");
    }
    return number;
  }

  public long getEpochMillis(int tag) {
    long epochMillis = ValueParser.parseEpochMillis(getValue(tag));
    if (epochMillis < 0) {
      throw FieldException.forIncorrectFormat(tag, "a UTC time such as 20270108-17:00:00.000");
    }
    return epochMillis;
  }
}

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

  private final FIXMessage fields;
  private int byteCount;

  InboundMessage(FIXMessage fields) {
    this.fields = fields;
  }

  void setByteCount(int byteCount) {
    this.byteCount = byteCount;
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

  public @Nullable FIXValue findValue(int tag) {
    int index = fields.indexOf(tag);
    if (index < 0) {
      return null;
    }
    if (fields.indexOf(tag, index + 1) >= 0) {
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

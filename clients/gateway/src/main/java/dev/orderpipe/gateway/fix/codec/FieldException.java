package dev.orderpipe.gateway.fix.codec;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import java.util.Objects;

/** A field violates FIX itself, so its message gets a session-level Reject. Quotes no value. */
public final class FieldException extends RuntimeException {
  private final int tag;
  private final int sessionRejectReason;

  public FieldException(int tag, int sessionRejectReason, String problem) {
    super(
        TagNames.getName(tag) + " " + problem,
        null,
        /* enableSuppression= */ false,
        /* writableStackTrace= */ false);
    this.tag = tag;
    this.sessionRejectReason = sessionRejectReason;
  }

  public static FieldException forIncorrectValue(int tag, String rule) {
    return new FieldException(tag, SessionRejectReasonValues.ValueIsIncorrect, "must be " + rule);
  }

  static FieldException forIncorrectFormat(int tag, String format) {
    return new FieldException(
        tag, SessionRejectReasonValues.IncorrectDataFormatForValue, "must be " + format);
  }

  public int getTag() {
    return tag;
  }

  public int getSessionRejectReason() {
    return sessionRejectReason;
  }

  /** Returns whether FIX prescribes a Logout after the Reject. */
  public boolean endsSession() {
    return sessionRejectReason == SessionRejectReasonValues.CompIDProblem
        || sessionRejectReason == SessionRejectReasonValues.SendingTimeAccuracyProblem;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}

package dev.orderpipe.control.state;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a later leader must know to close the current trading day at the right time.
 *
 * @param scheduleId identifies the schedule under which the day got its date
 * @param steps the steps of a single-machine cluster's clock during the day
 * @param original the day before its first correction, which clocks that ran behind may have caused
 * @param startKind what gateways may conclude from the day's start
 * @param closedEpochDay the previous day's date, or {@link TradingDay#NO_DATE}
 */
public record ClosePlan(
    long scheduleId, ClockSteps steps, Dating original, StartKind startKind, int closedEpochDay) {
  /** The {@code scheduleId} of a day that closes by command only. */
  public static final long NO_SCHEDULE = -1;

  /** The plan of a day whose log names no schedule. */
  public static final ClosePlan UNKNOWN =
      new ClosePlan(-2, ClockSteps.NONE, Dating.NONE, StartKind.EXACT, TradingDay.NO_DATE);

  /** Whether the day's start tells which requests can be executed on that day. */
  public enum StartKind {
    /**
     * Gateways execute no request from before the confirmed start, and none until it is confirmed.
     */
    EXACT(0),
    /** No two clocks have agreed on a start, so gateways trade without one. */
    UNCONFIRMED(1),
    /** Gateways may have traded without a start, or with another one. */
    UNCERTAIN(2);

    private final byte code;

    StartKind(int code) {
      this.code = (byte) code;
    }

    static StartKind fromCode(byte code) {
      return Arrays.stream(values())
          .filter(kind -> kind.code == code)
          .findFirst()
          .orElse(UNCERTAIN);
    }

    byte getCode() {
      return code;
    }
  }

  /**
   * Steps of a clock.
   *
   * @param bootMicros when the machine booted, by its clock after the last step
   */
  public record ClockSteps(long totalMicros, long bootMicros) {
    public static final ClockSteps NONE = new ClockSteps(0, 0);
  }

  /** The fields of a {@link TradingDay} that depend on clocks. */
  public record Dating(int epochDay, long startMicros, long previousStartMicros) {
    /** The {@code original} of a day that is not corrected. */
    public static final Dating NONE = new Dating(TradingDay.NO_DATE, 0, 0);
  }

  static ClosePlan readFrom(ByteBuffer input) {
    return new ClosePlan(
        input.getLong(),
        new ClockSteps(input.getLong(), input.getLong()),
        new Dating(input.getInt(), input.getLong(), input.getLong()),
        StartKind.fromCode(input.get()),
        input.getInt());
  }

  public boolean isCorrected() {
    return !original.equals(Dating.NONE);
  }

  public ClosePlan withScheduleId(long id) {
    return new ClosePlan(id, steps, original, startKind, closedEpochDay);
  }

  public ClosePlan withOriginal(Dating dating) {
    return new ClosePlan(scheduleId, steps, dating, startKind, closedEpochDay);
  }

  public ClosePlan withSteps(ClockSteps newSteps) {
    return new ClosePlan(scheduleId, newSteps, original, startKind, closedEpochDay);
  }

  public ClosePlan withStartKind(StartKind kind) {
    return new ClosePlan(scheduleId, steps, original, kind, closedEpochDay);
  }

  public ClosePlan withClosedEpochDay(int epochDay) {
    return new ClosePlan(scheduleId, steps, original, startKind, epochDay);
  }

  /** After a day without a confirmed start, no time is known to belong to the previous day. */
  ClosePlan createNext() {
    return new ClosePlan(
        scheduleId,
        ClockSteps.NONE,
        Dating.NONE,
        startKind == StartKind.UNCONFIRMED ? StartKind.UNCERTAIN : StartKind.EXACT,
        TradingDay.NO_DATE);
  }

  void writeTo(ByteBuffer output) {
    output.putLong(scheduleId).putLong(steps.totalMicros()).putLong(steps.bootMicros());
    output.putInt(original.epochDay());
    output.putLong(original.startMicros()).putLong(original.previousStartMicros());
    output.put(startKind.getCode()).putInt(closedEpochDay);
  }
}

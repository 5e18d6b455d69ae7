package dev.orderpipe.control.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.state.ControlRecord;
import dev.orderpipe.control.state.ControlRecord.Configure;
import dev.orderpipe.control.state.ControlRecord.EndOfDay;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.protocol.config.EndOfDaySchedule;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EndOfDayPolicyTest {
  private static final EndOfDaySchedule SCHEDULE =
      new EndOfDaySchedule(LocalTime.of(17, 0), ZoneId.of("America/New_York"));

  private long epochMicros;
  private final PolicyRunner runner =
      new PolicyRunner(new EndOfDayPolicy(SCHEDULE, () -> epochMicros));

  @BeforeEach
  void startFirstDay() {
    setTime("2027-03-13T09:00:00-05:00");
    runner.log.appendRecord(new Configure(new PartitionSettings(0, 1, 1, 1), 0, 0));
  }

  @Test
  void closesAtLocalTimeAcrossDaylightSavingChange() {
    assertThat(runAt("2027-03-13T16:59:59-05:00")).isEmpty();
    assertThat(runAt("2027-03-13T17:00:00-05:00")).containsExactly(new EndOfDay(1));
    assertThat(runAt("2027-03-14T16:59:59-04:00")).isEmpty();
    assertThat(runAt("2027-03-14T17:00:00-04:00")).containsExactly(new EndOfDay(2));
  }

  @Test
  void closesOneDayAfterLongDowntime() {
    assertThat(runAt("2027-03-20T09:00:00-04:00")).containsExactly(new EndOfDay(1));
  }

  @Test
  void closesOnceWhenClockStepsBack() {
    assertThat(runAt("2027-03-13T17:00:00-05:00")).hasSize(1);
    assertThat(runAt("2027-03-13T16:59:00-05:00")).isEmpty();
    assertThat(runAt("2027-03-13T17:00:01-05:00")).isEmpty();
  }

  private List<ControlRecord> runAt(String time) {
    setTime(time);
    return runner.runForMillis(100);
  }

  private void setTime(String time) {
    epochMicros = Instant.parse(time).toEpochMilli() * 1000;
    runner.log.setTimestampMicros(epochMicros);
  }
}
